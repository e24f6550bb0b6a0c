# The first process of the machine in QEMU. It starts containerd and a kubelet.
cd "$(dirname "$0")"
export PATH=/usr/sbin:/usr/bin HOME=/tmp

mount -t proc proc /proc
mount -t sysfs sys /sys
mount -t cgroup2 none /sys/fs/cgroup
mount -t devtmpfs dev /dev
mkdir -p /dev/pts /dev/shm /etc/cni/net.d /etc/containerd
mount -t devpts pts /dev/pts
mount --make-rshared /

hostname machine
ip link set lo up
ip address add 10.9.0.2/24 dev eth0
ip link set eth0 up
echo 1 >/proc/sys/net/ipv4/ip_forward
echo 'root:x:0:0::/:/bin/sh' >/etc/passwd
echo 'root:x:0:' >/etc/group
tr -d - </proc/sys/kernel/random/uuid >/etc/machine-id
touch /etc/resolv.conf /etc/hosts

cat >/etc/cni/net.d/pods.conflist <<END
{"cniVersion": "0.4.0", "name": "pods", "plugins": [{"type": "bridge", "isGateway": true,
  "ipam": {"type": "host-local", "subnet": "10.244.0.0/24", "routes": [{"dst": "10.9.0.0/24"}]}}]}
END
cat >/etc/containerd/config.toml <<END
version = 2
[plugins."io.containerd.grpc.v1.cri"]
sandbox_image = "localhost/pause:test"
cni.bin_dir = "/usr/lib/cni"
END
cat >/etc/kubelet.yaml <<END
apiVersion: kubelet.config.k8s.io/v1beta1
kind: KubeletConfiguration
cgroupDriver: cgroupfs
clusterDNS: [10.9.0.1]
clusterDomain: cluster.local
authentication: {anonymous: {enabled: true}, webhook: {enabled: false}}
authorization: {mode: AlwaysAllow}
makeIPTablesUtilChains: false
localStorageCapacityIsolation: false
imageGCHighThresholdPercent: 100
evictionHard: {memory.available: 10Mi}
syncFrequency: 10s
END

containerd --log-level warn &
until ctr version >/dev/null 2>&1; do sleep 1; done
for image in tenure pause; do ctr --namespace k8s.io images import $image.tar; done
./kubelet --config /etc/kubelet.yaml --kubeconfig kubeconfig --node-ip 10.9.0.2

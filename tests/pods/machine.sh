#!/usr/bin/env bash
# machine.sh KERNEL: runs one Kubernetes machine in QEMU, with version 2 of control groups.
# The machine reads this one's /usr, and the current folder, which has the images and a kubeconfig.
set -euo pipefail

cp "$(command -v kubelet)" "$(dirname "$0")/kubelet.sh" .
mkdir -p initrd/{bin,new}
cp /usr/bin/busybox initrd/bin
version=$(ls "$1/lib/modules")
modules="crc32c_generic virtio_pci 9pnet_virtio 9p virtio_net overlay bridge veth"
depmod --basedir "$1" "$version"
modprobe --dirname "$1" --set-version "$version" --show-depends --all $modules | awk '$1 == "insmod" && !seen[$2]++ { print $2 }' |
    while read -r module; do cp "$module" initrd; echo "insmod /${module##*/}"; done >initrd/modules
cat >initrd/init <<END
#!/bin/busybox sh
/bin/busybox --install -s /bin
. /modules
mount -t tmpfs -o size=2g,mode=755 tmpfs /new
cd /new
mkdir -p usr etc proc sys dev run tmp var/lib var/log .$PWD
for folder in bin sbin lib lib64; do ln -s usr/\$folder \$folder; done
ln -s /run var/run
mount -t 9p -o trans=virtio,ro,cache=loose,msize=512000 usr usr
mount -t 9p -o trans=virtio,ro,cache=loose,msize=512000 work .$PWD
exec switch_root /new /bin/bash $PWD/kubelet.sh
END
chmod +x initrd/init
(cd initrd && find . | cpio --create --format=newc --quiet) >initrd.cpio

ip tuntap add machine mode tap
ip link set machine master site up
ip route add 10.244.0.0/24 via 10.9.0.2
exec qemu-system-x86_64 -accel tcg -cpu max -smp 3 -m 8192 -nographic -no-reboot \
    -kernel "$1"/boot/vmlinuz-* -initrd initrd.cpio -append 'console=ttyS0 quiet mitigations=off' \
    -virtfs local,path=/usr,mount_tag=usr,security_model=none,readonly=on \
    -virtfs "local,path=$PWD,mount_tag=work,security_model=none,readonly=on" \
    -nic tap,ifname=machine,script=no,downscript=no,model=virtio-net-pci

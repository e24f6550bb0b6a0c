# docs/kubernetes.md describes this chart.

# Required: an image built from deploy/Containerfile. Give each build a tag of its own.
image: ""
imagePullSecrets: []

# A Secret with the keys "token" and "metrics-token", which you make.
secret: tenure

heads:
  # More than one need etcd. With none, the nodes join the heads at `address`.
  replicas: 1
  address: ""
  # URLs with commas between. The keys start with /tenure/NAMESPACE/RELEASE.
  etcd: ""
  # The text of the policy file, as from `--set-file heads.policy=policy.toml`.
  policy: ""
  cpus: 2
  memory: 1Gi
  # More flags of `tenure head`, such as --history.
  args: []
  nodeSelector: {}
  tolerations: []

# Each pool is a set of like nodes. It has `cpus` and `memory`, and one of these:
#   replicas: so many nodes always run.
#   idleExit: `tenure scale` starts the nodes, and each leaves after so many idle seconds.
# It may also have `gpus`, `args` (more flags of `tenure node`), `nodeSelector` and `tolerations`.
pools:
  main: {replicas: 2, cpus: 4, memory: 16Gi}

# How many seconds a node has to finish its tasks and hand its results over, when its pod is deleted.
drainTimeout: 100

# Use the machines' own addresses, for drivers or nodes that cannot reach pods. The "restricted" standard forbids this.
hostNetwork: false

# These are added to every pod.
env: []
volumes: []
volumeMounts: []
serviceAccountName: ""

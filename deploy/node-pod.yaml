# One node as a pod, for the pool "pods" of pools.toml. docs/operating.md explains its settings.

apiVersion: v1
kind: Pod
metadata:
  generateName: tenure-node-
  labels: {tenure-pool: pods}
spec:
  restartPolicy: Never
  terminationGracePeriodSeconds: 120
  automountServiceAccountToken: false
  securityContext: {runAsNonRoot: true, runAsUser: 1000, seccompProfile: {type: RuntimeDefault}}
  containers:
    - name: node
      image: IMAGE # Yours, with tenure and whatever the tasks import.
      command: [tenure, node, --pool=pods, --idle-exit=120, --drain-timeout=100, --cpus=$(CPUS), --dir=/tmp/node]
      env:
        - {name: CPUS, valueFrom: {resourceFieldRef: {resource: requests.cpu}}}
        - {name: TENURE_ADDRESS, value: "head1:7411,head2:7411,head3:7411"}
        - {name: TENURE_TOKEN, valueFrom: {secretKeyRef: {name: tenure, key: token}}}
        - {name: TENURE_TRUST_LOCAL_USERS, value: "1"}
        - {name: HOME, value: /tmp}
      resources: {requests: {cpu: 8, memory: 32Gi}, limits: {memory: 32Gi}}
      securityContext: {allowPrivilegeEscalation: false, readOnlyRootFilesystem: true, capabilities: {drop: [ALL]}}
      volumeMounts: [{name: scratch, mountPath: /tmp}]
  volumes: [{name: scratch, emptyDir: {}}]

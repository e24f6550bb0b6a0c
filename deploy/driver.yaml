# A driver as a Kubernetes Job, for a release of the chart that is called "tenure". See docs/kubernetes.md.

apiVersion: batch/v1
kind: Job
metadata:
  generateName: nightly-
spec:
  backoffLimit: 0
  template:
    spec:
      restartPolicy: Never
      automountServiceAccountToken: false
      enableServiceLinks: false
      securityContext: {runAsNonRoot: true, fsGroup: 7411, seccompProfile: {type: RuntimeDefault}}
      containers:
        - name: driver
          image: IMAGE
          workingDir: /job
          command: [python, nightly.py]
          envFrom: [{configMapRef: {name: tenure-environment}}]
          resources: {requests: {cpu: 1, memory: 1Gi}}
          securityContext: {allowPrivilegeEscalation: false, readOnlyRootFilesystem: true, capabilities: {drop: [ALL]}}
          volumeMounts:
            - {name: job, mountPath: /job}
            - {name: tmp, mountPath: /tmp}
            - {name: home, mountPath: /home/tenure}
            - {name: secret, mountPath: /home/tenure/.config/tenure}
      volumes:
        - {name: job, configMap: {name: nightly}} # Or build the script into the image.
        - {name: tmp, emptyDir: {}}
        - {name: home, emptyDir: {}}
        - {name: secret, secret: {secretName: tenure, defaultMode: 0440, items: [{key: token, path: token}]}}

# Drivers' pods read this too.
apiVersion: v1
kind: ConfigMap
metadata:
  name: {{ .Release.Name }}-environment
data:
  HOME: /home/tenure
  TENURE_ADDRESS: {{ include "tenure.address" . | quote }}
  # An emptyDir is root's and has mode 777, but a pod has no other users.
  TENURE_TRUST_LOCAL_USERS: "1"

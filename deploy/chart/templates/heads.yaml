{{- $heads := .Values.heads }}
{{- $labels := include "tenure.labels" (list . "head") | fromYaml | toJson }}
{{- if and (gt (int $heads.replicas) 1) (not $heads.etcd) }}
{{- fail "Several heads need heads.etcd, or each would lead a cluster of its own." }}
{{- end }}
{{- if and $heads.replicas $heads.address }}
{{- fail "heads.address is for heads that run elsewhere, so it needs heads.replicas: 0." }}
{{- end }}
{{- if $heads.replicas }}
apiVersion: v1
kind: Service
metadata:
  name: {{ .Release.Name }}-head
  labels: {{ $labels }}
spec:
  clusterIP: None
  # Members choose among the heads themselves, and sooner than a probe would.
  publishNotReadyAddresses: true
  selector: {{ $labels }}
  ports: [{name: cluster, port: 7411}, {name: metrics, port: 7413}]
---
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: {{ .Release.Name }}-head
  labels: {{ $labels }}
spec:
  serviceName: {{ .Release.Name }}-head
  replicas: {{ $heads.replicas }}
  podManagementPolicy: Parallel
  minReadySeconds: 10
  selector: {matchLabels: {{ $labels }}}
  template:
    metadata:
      labels: {{ $labels }}
    spec:
      {{- include "tenure.pod" (list . $heads) | nindent 6 }}
      affinity:
        podAntiAffinity:
          preferredDuringSchedulingIgnoredDuringExecution:
            - weight: 100
              podAffinityTerm: {topologyKey: kubernetes.io/hostname, labelSelector: {matchLabels: {{ $labels }}}}
      containers:
        - name: head
          command:
            - tenure
            - head
            - --host=0.0.0.0
            - --dir=/home/tenure/head
            - --metrics=0.0.0.0:7413
            - --metrics-token=/etc/tenure/metrics/token
            {{- if $heads.etcd }}
            - {{ printf "--etcd=%s" $heads.etcd | quote }}
            - --etcd-prefix=/tenure/{{ .Release.Namespace }}/{{ .Release.Name }}
            {{- end }}
            {{- if $heads.policy }}
            - --policy=/etc/tenure/policy/policy.toml
            {{- end }}
          args: {{ toJson $heads.args }}
          ports: [{name: cluster, containerPort: 7411}, {name: metrics, containerPort: 7413}]
          resources:
            requests: {cpu: {{ quote $heads.cpus }}, memory: {{ $heads.memory }}}
            limits: {memory: {{ $heads.memory }}}
          # A standby is ready too.
          readinessProbe: {httpGet: {path: /readyz, port: metrics}, periodSeconds: 5, timeoutSeconds: 5}
          livenessProbe: {httpGet: {path: /healthz, port: metrics}, timeoutSeconds: 5, failureThreshold: 6}
          {{- include "tenure.container" . | nindent 10 }}
            - {name: metrics-token, mountPath: /etc/tenure/metrics}
            - {name: policy, mountPath: /etc/tenure/policy}
      volumes:
        {{- include "tenure.volumes" . | nindent 8 }}
        - name: metrics-token
          secret: {secretName: {{ quote .Values.secret }}, defaultMode: 0440, items: [{key: metrics-token, path: token}]}
        - {name: policy, configMap: {name: {{ .Release.Name }}-policy}}
---
apiVersion: v1
kind: ConfigMap
metadata:
  name: {{ .Release.Name }}-policy
data:
  policy.toml: {{ quote $heads.policy }}
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: {{ .Release.Name }}-head
spec:
  maxUnavailable: 1
  selector: {matchLabels: {{ $labels }}}
{{- end }}

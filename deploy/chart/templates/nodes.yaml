{{- define "tenure.node" -}}
metadata:
  labels: {{ .labels }}
spec:
  {{- include "tenure.pod" (list .root .pool) | nindent 2 }}
  restartPolicy: {{ if .pool.idleExit }}Never{{ else }}Always{{ end }}
  terminationGracePeriodSeconds: {{ add .root.Values.drainTimeout 20 }}
  containers:
    - name: node
      command:
        - tenure
        - node
        - --port=7412
        - --dir=/home/tenure/node
        {{- /* A pod cannot see its own request, and would offer all of its machine's CPUs. */}}
        - --cpus={{ .pool.cpus }}
        - --gpus={{ .pool.gpus | default 0 }}
        - --pool={{ .name }}
        - --drain-timeout={{ .root.Values.drainTimeout }}
        {{- with .pool.idleExit }}
        - --idle-exit={{ int . }}
        {{- end }}
      args: {{ .pool.args | default list | toJson }}
      ports: [{name: cluster, containerPort: 7412}]
      resources:
        requests: {cpu: {{ quote .pool.cpus }}, memory: {{ .pool.memory }}}
        limits:
          memory: {{ .pool.memory }}
          {{- with .pool.gpus }}
          nvidia.com/gpu: {{ . }}
          {{- end }}
      {{- include "tenure.container" .root | nindent 6 }}
  volumes:
    {{- include "tenure.volumes" .root | nindent 4 }}
{{- end }}

{{- range $name, $pool := .Values.pools }}
{{- if eq (hasKey $pool "replicas") (hasKey $pool "idleExit") }}
{{- fail (printf "The pool %s needs either replicas or idleExit, and not both." $name) }}
{{- end }}
{{- $labels := set (include "tenure.labels" (list $ "node") | fromYaml) "tenure-pool" $name | toJson }}
{{- $pod := include "tenure.node" (dict "root" $ "name" $name "pool" $pool "labels" $labels) }}
---
{{- if $pool.idleExit }}
# This never runs by itself. `tenure scale` makes a Job from it for each node, as deploy/pools.toml shows.
apiVersion: batch/v1
kind: CronJob
metadata:
  name: {{ $.Release.Name }}-{{ $name }}
  labels: {{ $labels }}
spec:
  suspend: true
  schedule: "@yearly"
  jobTemplate:
    metadata:
      labels: {{ $labels }}
    spec:
      backoffLimit: 0
      ttlSecondsAfterFinished: 600
      template:
        {{- $pod | nindent 8 }}
{{- else }}
apiVersion: apps/v1
kind: Deployment
metadata:
  name: {{ $.Release.Name }}-{{ $name }}
  labels: {{ $labels }}
spec:
  replicas: {{ $pool.replicas }}
  # A node that its cluster refuses exits sooner than this, which stops a rollout.
  minReadySeconds: 10
  # A full cluster has no room for extra pods.
  strategy: {rollingUpdate: {maxSurge: 0, maxUnavailable: 25%}}
  selector: {matchLabels: {{ $labels }}}
  template:
    {{- $pod | nindent 4 }}
{{- end }}
{{- end }}

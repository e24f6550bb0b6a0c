{{/* The heads' addresses. Nodes and drivers need each head's own name, since only one head leads. */}}
{{- define "tenure.address" -}}
{{- $heads := list }}
{{- range until (int .Values.heads.replicas) }}
{{- $heads = append $heads (printf "%s-head-%d.%s-head.%s.svc:7411" $.Release.Name . $.Release.Name $.Release.Namespace) }}
{{- end }}
{{- join "," $heads | default .Values.heads.address | required "With no heads of its own, the chart needs heads.address." }}
{{- end }}

{{/* The labels of a pod. It takes the root context and a component. */}}
{{- define "tenure.labels" -}}
app.kubernetes.io/name: tenure
app.kubernetes.io/instance: {{ (first .).Release.Name | quote }}
app.kubernetes.io/component: {{ last . }}
{{- end }}

{{/* What the pods of heads and of nodes have in common. It takes the root context, and the heads' or a pool's values. */}}
{{- define "tenure.pod" -}}
{{- $values := (first .).Values -}}
automountServiceAccountToken: false
enableServiceLinks: false
serviceAccountName: {{ $values.serviceAccountName | default "default" | quote }}
imagePullSecrets: {{ toJson $values.imagePullSecrets }}
nodeSelector: {{ (last .).nodeSelector | default dict | toJson }}
tolerations: {{ (last .).tolerations | default list | toJson }}
securityContext: {runAsNonRoot: true, runAsUser: 7411, runAsGroup: 7411, fsGroup: 7411, seccompProfile: {type: RuntimeDefault}}
{{- if $values.hostNetwork }}
hostNetwork: true
dnsPolicy: ClusterFirstWithHostNet
{{- end }}
{{- end }}

{{/* What their containers have in common. The mounts come last, so that a caller can add to them. */}}
{{- define "tenure.container" -}}
image: {{ required "Set image to one that was built from deploy/Containerfile." .Values.image | quote }}
envFrom: [{configMapRef: {name: {{ .Release.Name }}-environment}}]
env: {{ toJson .Values.env }}
securityContext: {allowPrivilegeEscalation: false, readOnlyRootFilesystem: true, capabilities: {drop: [ALL]}}
terminationMessagePolicy: FallbackToLogsOnError
volumeMounts:
  - {name: tmp, mountPath: /tmp}
  - {name: home, mountPath: /home/tenure}
  {{- /* A file can be changed under a running process, which a variable cannot. */}}
  - {name: secret, mountPath: /home/tenure/.config/tenure}
  {{- range .Values.volumeMounts }}
  - {{ toJson . }}
  {{- end }}
{{- end }}

{{- define "tenure.volumes" -}}
- {name: tmp, emptyDir: {}}
- {name: home, emptyDir: {}}
- {name: secret, secret: {secretName: {{ quote .Values.secret }}, defaultMode: 0440, items: [{key: token, path: token}]}}
{{- range .Values.volumes }}
- {{ toJson . }}
{{- end }}
{{- end }}

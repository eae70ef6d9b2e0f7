{{/* What a node's containers and its `form` job share. Each takes the root and a region. */}}

{{- define "waybill.container" -}}
image: {{ required "set `image` to the one that you built" .root.Values.image | quote }}
{{- with .root.Values.envSecret }}
envFrom: [{ secretRef: { name: {{ . | quote }} } }]
{{- end }}
securityContext:
  allowPrivilegeEscalation: false
  readOnlyRootFilesystem: true
  capabilities: { drop: [ALL] }
volumeMounts:
  - { name: config, mountPath: /etc/waybill, readOnly: true }
  - { name: data, mountPath: /var/lib/waybill }
{{- end }}

{{- define "waybill.resources" -}}
{{ toJson (ternary .root.Values.logOnly.resources .root.Values.resources (default false .region.logOnly)) }}
{{- end }}

{{- define "waybill.pod" -}}
automountServiceAccountToken: false
enableServiceLinks: false
nodeSelector: {{ .region.nodeSelector | default dict | toJson }}
securityContext:
  runAsNonRoot: true
  runAsUser: 10001
  runAsGroup: 10001
  fsGroup: 10001
  fsGroupChangePolicy: OnRootMismatch
  seccompProfile: { type: RuntimeDefault }
{{- end }}

{{- define "waybill.config" -}}
name: config
secret:
  secretName: waybill-{{ .region.name }}
  defaultMode: 288 # 0440
  items:
    - { key: cluster.toml, path: cluster.toml }
    - { key: ca.pem, path: certs/ca.pem }
    {{- if .root.Values.httpLogin }}
    - { key: http.password, path: certs/http.password }
    {{- end }}
    {{- range $name := include "waybill.names" .region | fromJsonArray }}
    {{- range $extension := list "pem" "key" }}
    {{- $file := printf "%s.%s" $name $extension }}
    - { key: {{ $file }}, path: certs/{{ $file }} }
    {{- end }}
    {{- end }}
{{- end }}

{{- define "waybill.claim" -}}
accessModes: [ReadWriteOnce]
resources: { requests: { storage: {{ if .size }}{{ .size }}{{ else if .region.logOnly }}{{ .root.Values.logOnly.storageSize }}{{ else }}{{ .root.Values.storage.size }}{{ end }} } }
{{- with .root.Values.storage.className }}
storageClassName: {{ . | quote }}
{{- end }}
{{- end }}

{{/* The names of a region's pods, in JSON. It takes the region alone. */}}
{{- define "waybill.names" -}}
{{- $names := list }}
{{- range until (int .nodes) }}{{ $names = append $names (printf "%s-%d" $.name .) }}{{ end }}
{{- range until (int .spares) }}{{ $names = append $names (printf "%s-spare-%d" $.name .) }}{{ end }}
{{- range until (int .gateways) }}{{ $names = append $names (printf "%s-gateway-%d" $.name .) }}{{ end }}
{{- toJson $names }}
{{- end }}

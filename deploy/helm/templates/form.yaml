{{- if .Values.form }}
{{- if .Release.IsUpgrade }}{{ fail "`form` is only for the first install of a new cluster; use --set form=false" }}{{ end }}
{{- range $region := .Values.regions }}
{{- $both := dict "root" $ "region" $region }}
{{- range $index := until (int $region.nodes) }}
{{- $node := printf "%s-%d" $region.name $index }}
---
# The region's StatefulSet takes this claim over, by its name.
apiVersion: v1
kind: PersistentVolumeClaim
metadata:
  name: data-{{ $node }}
  annotations: { helm.sh/resource-policy: keep }
spec: {{- include "waybill.claim" $both | nindent 2 }}
---
apiVersion: batch/v1
kind: Job
metadata:
  name: form-{{ $node }}
spec:
  backoffLimit: 2
  template:
    spec:
      {{- include "waybill.pod" $both | nindent 6 }}
      restartPolicy: Never
      containers:
        - name: form
          args: [form, --config, /etc/waybill/cluster.toml, --name, {{ $node }}]
          # As much as the node's, so that the volume is made where the node can run.
          resources: {{ include "waybill.resources" $both }}
          {{- include "waybill.container" $both | nindent 10 }}
      volumes:
        - {{ include "waybill.config" $both | indent 10 | trim }}
        - { name: data, persistentVolumeClaim: { claimName: data-{{ $node }} } }
{{- end }}
{{- end }}
{{- end }}

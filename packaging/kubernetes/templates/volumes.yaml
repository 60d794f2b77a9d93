{{- /* The StatefulSet adopts these by their names. A pod follows its volume, so its domain is always its true zone. */}}
{{- range $pod := until (.Values.zones | empty | ternary 0 (int .Values.replicas)) }}
---
apiVersion: v1
kind: PersistentVolumeClaim
metadata:
  name: data-{{ $.Release.Name }}-{{ $pod }}
  labels: {{- include "metalog.labels" $ | nindent 4 }}
  annotations:
    helm.sh/resource-policy: keep
spec:
  accessModes: [ReadWriteOnce]
  storageClassName: {{ (index $.Values.zones (mod $pod (len $.Values.zones))).storageClass | quote }}
  resources:
    requests: { storage: {{ $.Values.volumeSize | quote }} }
{{- end }}

# A function's headers may be secrets.
apiVersion: v1
kind: Secret
metadata:
  name: {{ .Release.Name }}-config
  labels: {{- include "metalog.labels" . | nindent 4 }}
stringData:
  cluster.toml: |
    {{- include "metalog.config" . | nindent 4 }}

# A function's headers may be secrets.
apiVersion: v1
kind: Secret
metadata:
  name: {{ include "metalog.configName" . }}
  labels: {{- include "metalog.labels" . | nindent 4 }}
  annotations:
    # The pods that haven't been updated still need theirs.
    helm.sh/resource-policy: keep
immutable: true
stringData:
  cluster.toml: |
    {{- include "metalog.config" . | nindent 4 }}

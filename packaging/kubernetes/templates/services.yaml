# Nodes must find each other before any of them is ready.
apiVersion: v1
kind: Service
metadata:
  name: {{ .Release.Name }}-peers
  labels: {{- include "metalog.labels" . | nindent 4 }}
spec:
  clusterIP: None
  publishNotReadyAddresses: true
  selector: {{- include "metalog.labels" . | nindent 4 }}
  ports:
    - { name: sequencer-http, port: 7401 }
    - { name: storage-http, port: 7403 }
    - { name: engine-http, port: 7405 }
---
apiVersion: v1
kind: Service
metadata:
  name: {{ .Release.Name }}
  labels: {{- include "metalog.labels" . | nindent 4 }}
spec:
  selector: {{- include "metalog.labels" . | nindent 4 }}
  ports:
    - { name: log, port: 7404 }
    - { name: https, port: 7405 }

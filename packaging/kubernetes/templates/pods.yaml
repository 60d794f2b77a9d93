{{- $own := "--config /etc/metalog/cluster.toml $OWN_HOST" -}}
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: {{ .Release.Name }}
  labels: {{- include "metalog.labels" . | nindent 4 }}
spec:
  replicas: {{ int .Values.replicas }}
  serviceName: {{ .Release.Name }}-peers
  # No pod is ready until most of the others run.
  podManagementPolicy: Parallel
  selector:
    matchLabels: {{- include "metalog.labels" . | nindent 6 }}
  template:
    metadata:
      labels: {{- include "metalog.labels" . | nindent 8 }}
    spec:
      terminationGracePeriodSeconds: {{ .Values.maintenance | ternary 1 (int .Values.stopPatienceSeconds) }}
      serviceAccountName: {{ .Values.serviceAccountName | quote }}
      # Its variables for a Service named metalog would begin with METALOG_.
      enableServiceLinks: false
      imagePullSecrets: {{ toJson .Values.imagePullSecrets }}
      nodeSelector: {{ toJson .Values.nodeSelector }}
      tolerations: {{ toJson .Values.tolerations }}
      securityContext:
        runAsNonRoot: true
        runAsUser: 10001
        runAsGroup: 10001
        fsGroup: 10001
        fsGroupChangePolicy: OnRootMismatch
        seccompProfile: { type: RuntimeDefault }
      {{- if not .Values.zones }}
      affinity:
        podAntiAffinity:
          requiredDuringSchedulingIgnoredDuringExecution:
            - topologyKey: kubernetes.io/hostname
              labelSelector:
                matchLabels: {{- include "metalog.labels" . | nindent 18 }}
      {{- end }}
      containers:
        - name: metalog
          image: {{ .Values.image | quote }}
          env:
            - { name: POD, valueFrom: { fieldRef: { fieldPath: metadata.name } } }
            - { name: OWN_HOST, value: "$(POD).{{ include "metalog.peers" . }}" }
            {{- if not (dig "limits" "memory" "" (.Values.resources | default dict)) }}
            # With no limit it would borrow from the whole machine, and a pod past its request is evicted first.
            - { name: METALOG_LOOP_MEMORY, value: 1GiB }
            {{- end }}
          envFrom: {{ toJson .Values.envFrom }}
          {{- if .Values.maintenance }}
          command: [sleep, infinity]
          {{- else }}
          command: [sh, -c, "exec metalog host {{ $own }}"]
          # A rolling update goes on once this has passed. A refill may take days, and no restart would speed it up.
          startupProbe:
            exec: { command: [sh, -c, "metalog probe caught-up {{ $own }}"] }
            periodSeconds: 2
            timeoutSeconds: 10
            failureThreshold: 1000000
          # There is no liveness probe: every node is unhealthy while no sequencer leads, and a restart doesn't help.
          readinessProbe:
            httpGet: { scheme: HTTPS, port: 7405, path: /healthz }
            periodSeconds: 2
            timeoutSeconds: 2
          lifecycle:
            preStop:
              exec: { command: [sh, -c, "metalog probe safe-to-stop --wait {{ $own }}"] }
          {{- end }}
          resources: {{ toJson .Values.resources }}
          securityContext:
            allowPrivilegeEscalation: false
            readOnlyRootFilesystem: true
            capabilities: { drop: [ALL] }
          volumeMounts:
            - { name: data, mountPath: /var/lib/metalog }
            - { name: config, mountPath: /etc/metalog, readOnly: true }
            - { name: secret, mountPath: /run/secrets/metalog, readOnly: true }
      volumes:
        - { name: config, secret: { secretName: {{ include "metalog.configName" . }}, defaultMode: 288 } }
        - { name: secret, secret: { secretName: {{ .Values.secretName | quote }}, defaultMode: 288 } }
  volumeClaimTemplates:
    - metadata: { name: data }
      spec:
        accessModes: [ReadWriteOnce]
        {{- with .Values.storageClass }}
        storageClassName: {{ quote . }}
        {{- end }}
        resources:
          requests: { storage: {{ .Values.volumeSize | quote }} }

{{- define "metalog.labels" -}}
app.kubernetes.io/name: metalog
app.kubernetes.io/instance: {{ .Release.Name | quote }}
{{- end }}

{{/* What follows a pod's name in its host name. */}}
{{- define "metalog.peers" -}}
{{ .Release.Name }}-peers.{{ .Release.Namespace }}.svc.{{ .Values.clusterDomain }}
{{- end }}

{{/* Each version of the file has a Secret of its own, so a pod keeps its file until the update gets to it. */}}
{{- define "metalog.configName" -}}
{{ .Release.Name }}-config-{{ include "metalog.config" . | sha256sum | trunc 16 }}
{{- end }}

{{/* Helm reads every number as a fraction, and the file takes only whole ones. */}}
{{- define "metalog.keys" -}}
{{- range $key, $value := . }}
{{- if kindIs "map" $value }}
{{- range $name, $text := $value }}
{{ toJson $key }}.{{ toJson $name }} = {{ toJson $text }}
{{- end }}
{{- else }}
{{ toJson $key }} = {{ kindIs "string" $value | ternary (toJson $value) (int64 $value) }}
{{- end }}
{{- end }}
{{- end }}

{{- define "metalog.config" -}}
{{- if or (gt (int .Values.sequencers) (int .Values.replicas)) (ge (mul 2 .Values.f) (int .Values.replicas)) }}
{{- fail "replicas must be at least the number of sequencers, and at least 2f+1" }}
{{- end }}
{{- if gt (len .Release.Name) 52 }}
{{- fail "the release's name may have 52 letters at most, since Kubernetes makes a longer label of it" }}
{{- end }}
{{- $service := printf "%s.%s" .Release.Name .Release.Namespace }}
{{- $names := list .Release.Name $service (printf "%s.svc" $service) (printf "%s.svc.%s" $service .Values.clusterDomain) -}}
[cluster]
id = {{ toJson .Values.id }}
secret_file = "/run/secrets/metalog/cluster.secret"
aliases = {{ concat $names .Values.aliases | join "," | toJson }}
shards = {{ int .Values.shards }}
f = {{ int .Values.f }}
{{- range $table, $keys := .Values.settings }}

[{{ $table }}]
{{- include "metalog.keys" $keys }}
{{- end }}
{{- range .Values.functions }}

[[function]]
{{- include "metalog.keys" . }}
{{- end }}
{{- range $pod := until (int .Values.replicas) }}
{{- $host := printf "%s-%d.%s" $.Release.Name $pod (include "metalog.peers" $) }}
{{- $domain := printf "pod-%d" $pod }}
{{- with $.Values.zones }}{{ $domain = (index . (mod $pod (len .))).name }}{{ end }}
{{- range $place, $role := list "sequencer" "storage" "engine" }}
{{- if or (ne $role "sequencer") (lt $pod (int $.Values.sequencers)) }}

[[node]]
name = "{{ $role }}{{ $pod }}"
role = "{{ $role }}"
address = "{{ $host }}:{{ add 7400 (mul 2 $place) }}"
http = "{{ $host }}:{{ add 7401 (mul 2 $place) }}"
domain = {{ toJson $domain }}
{{- if ne $role "engine" }}
dir = "/var/lib/metalog/{{ $role }}{{ $pod }}"
{{- end }}
{{- if ne $role "sequencer" }}
loops = {{ printf "%sLoops" $role | get $.Values | int }}
{{- end }}
{{- end }}
{{- end }}
{{- end }}
{{- end }}

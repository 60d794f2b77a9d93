apiVersion: v2
name: metalog
description: A distributed shared log for stateful functions
version: 0.6.0
appVersion: 0.6.0
kubeVersion: ">=1.25.0-0"

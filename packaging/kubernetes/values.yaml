# docs/kubernetes.md is the guide. These three have no default.
image: ""  # As built from packaging/Dockerfile.
id: ""  # 16 random hexadecimal digits. It belongs to the data, so it never changes.
secretName: ""  # A Secret with the key cluster.secret.

# Each pod has a storage node and an engine. The first few also have a sequencer.
replicas: 3
# These four are fixed when the cluster is founded.
sequencers: 3
shards: 16
f: 1
storageLoops: 1
engineLoops: 1

# Pod N gets a volume of zone N modulo their number, and that zone as its failure domain. Each class must make volumes
# only in its zone. Without zones, each pod is a domain of its own, and needs a machine of its own.
zones: []
#  - { name: eu-west-1a, storageClass: fast-1a }
storageClass: ""  # Without zones. Empty: the default class.
volumeSize: 100Gi  # To raise it later, follow the guide.

# Further tables of cluster.toml, such as retention, storage and backup.
settings: {}
#  retention: { age: 7d, size: 50GB }
#  backup: { url: "s3://bucket/log", region: eu-west-1 }
functions: []
#  - { prefix: shipment/, url: "https://ship.example.com/workflows" }
aliases: []  # Further names for the certificates, such as a load balancer's.

envFrom: []  # For the backup's keys, as in [{ secretRef: { name: s3-keys } }].
serviceAccountName: ""
# A memory limit sizes storage's caches. Without one, each storage loop takes 1 GiB.
resources:
  requests: { cpu: 2, memory: 2Gi }
nodeSelector: {}
tolerations: []
imagePullSecrets: []
clusterDomain: cluster.local

# A pod that is told to stop waits up to this long until the cluster can do without it.
stopPatienceSeconds: 3600
# The pods run no nodes, so that `metalog restore` can write their volumes.
maintenance: false

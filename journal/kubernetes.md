# Kubernetes

Nodes already found each other by name, and followed changes of address. What was missing was a safe rolling update, zones, and a certificate for the Service's name, which is now `cluster.aliases`.

## Zones
The file names each node's failure domain, but the scheduler picks a pod's zone.

| option | verdict |
| --- | --- |
| A StatefulSet for each zone | All of them update at once. Three pods would ask together whether a stop is safe, and each would hear yes. |
| Spread one StatefulSet, and let each pod learn its zone | The domains would differ from the file, and need a member change at each pod's first start. |
| **One StatefulSet, with a volume of a known zone for each ordinal** | Chosen. The volume pins the pod, so the file is true. It takes a storage class for each zone. |

## Probes
Readiness both paces an update and routes clients, and those need different things.

| readiness is | why not |
| --- | --- |
| `status --check` | One pod that is down would take every engine out of the Service. |
| that this pod has caught up | Overload puts all followers behind at once, with the same result. |
| the engine's `/healthz` | The update would go on while this pod's storage is still behind. |

So catching up is the startup probe, which passes once, and readiness is the engine's health. An update doesn't wait for pods that it has yet to reach, and the disruption budget sees only readiness. So the hook before a stop asks the leader itself.
It gives up after 15 s without a leader: the cluster is then down or goes on without this pod, and waiting would only delay the mending.

The probes make their own token from the secret, in memory, so the pods need no writable folder and no second secret.

## Not tested
No container engine or Kubernetes was at hand. The test stands in for the kubelet, so the scheduler, the volumes, the budget, the security context and the image are only rendered or written.

"""The manual lists `shards`, `f` and `storageLoops` as what can't be changed later. An operator whose disks
fill up raises `volumeSize`. Kubernetes refuses any change of a StatefulSet's `volumeClaimTemplates`
(bitnami/charts 21787). With zones the chart has its own claims, so that template isn't even used. Right: only
the fields that Kubernetes lets change differ, or the manual says how to grow the volumes. --control:
`replicas` is raised in its place.
"""

from pathlib import Path

from kit.case import CONTROL, verdict
from kit.pods import of_kind, render

MAY_CHANGE = {"replicas", "ordinals", "template", "updateStrategy", "revisionHistoryLimit", "minReadySeconds"}
MAY_CHANGE |= {"persistentVolumeClaimRetentionPolicy"}
zones = [{"name": f"zone-{letter}", "storageClass": f"fast-{letter}"} for letter in "abc"]
before, after = (
    render(zones=zones),
    render(zones=zones, **{"replicas": 6} if CONTROL else {"volumeSize": "200Gi"}),
)
old, new = (of_kind(it, "StatefulSet")[0]["spec"] for it in (before, after))
refused = [
    field for field in old.keys() | new.keys() if field not in MAY_CHANGE and old.get(field) != new.get(field)
]
sizes = {it["spec"]["resources"]["requests"]["storage"] for it in of_kind(after, "PersistentVolumeClaim")}
verdict(
    not refused or "volumeSize" in Path("docs/kubernetes.md").read_text(),
    f"the upgrade changes the StatefulSet's fixed fields {refused}, and sets the claims to {sizes}",
)

"""docs/kubernetes.md: a pod "stays until the cluster can do without its zone". `helm upgrade` changes the
zones' names. Adding a fourth zone to more than three pods does the same to some of them. The members keep
their old domains, since only `member add` changes those. One pod's machine is down as the update begins.
Right: the next pod's hook waits. --control: the names stay.
"""

from kit.case import CONTROL, given, until, verdict
from kit.pods import SMALL, Pods, render


def with_zones(prefix):
    zones = [{"name": prefix + letter, "storageClass": f"fast-{letter}"} for letter in "abc"]
    return render(shards=4, settings=SMALL, zones=zones)


pods = Pods(with_zones("zone-"))
pods.start_all()
pods.apply(with_zones("zone-" if CONTROL else "eu-west-1"))
pods.end(0)
given(until(pods.appends), "two pods don't serve")
status, said = pods.run_hook(2, timeout=10)
if status is None:
    verdict(True, f"the hook waits: {said}")
pods.end(2)
verdict(
    False,
    f"the hook ended with {status} at once: '{said}'. The cluster then serves: {until(pods.appends, 8)}",
)

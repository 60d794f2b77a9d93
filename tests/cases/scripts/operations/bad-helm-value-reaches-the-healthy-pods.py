"""docs/kubernetes.md: `helm upgrade` restarts the pods one at a time, also for a changed setting, so a
mistake should cost one pod. The upgrade has `retention.size: 50Gi`, in Kubernetes' spelling, which the chart
renders and the nodes refuse. The last pod doesn't start, and the update stops there. But the kubelet also
updates the Secret in the two old pods. Then one storage process is killed, as for its memory. Right: the
chart refuses the value, or that node starts again and the cluster serves, and the old pods' hook still waits.
--control: the old pods keep their file.
"""

import time

from kit.case import CONTROL, given, until, verdict
from kit.pods import SMALL, Pods, render, try_to_render

mistake = SMALL | {"retention": {"size": "50Gi"}}
if try_to_render(shards=4, settings=mistake)[0] != 0:
    verdict(True, "the chart refuses the value")
pods = Pods(render(shards=4, settings=SMALL))
pods.start_all()
given(pods.appends(), "no append goes through")
if not CONTROL:
    pods.apply(render(shards=4, settings=mistake))
pods.run_hook(2)
pods.end(2)  # Its successor never starts.
given(until(pods.appends), "two pods don't serve")
hook, said = pods.execute(
    1, *pods.specs[1]["containers"][0]["lifecycle"]["preStop"]["exec"]["command"], timeout=4
)
storage = pods.log(0).rpartition("storage0 is process ")[2].split()[0]
given(pods.execute(0, "sh", "-c", f"kill -9 {storage}")[0] == 0, "the storage node wasn't killed")
time.sleep(3)
serves = until(pods.appends, 25)
verdict(
    serves and hook is None,
    f"the cluster serves: {serves}. The hook of an old pod "
    f"{'waits' if hook is None else f'ends with {hook}'}:"
    f" {said[-130:]}. Pod 0 logs: {pods.log(0)[-260:]}",
)

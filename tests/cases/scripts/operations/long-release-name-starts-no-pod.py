"""The chart is installed as `parcelwise-metalog-prod` in the namespace `parcelwise-production`. Helm allows
53 letters and Kubernetes 63, and a pod's host name then has 95 of DNS's 253. Right: the pods become ready, or
the chart refuses the names. --control: the namespace is `prod`.
"""

from kit.case import CONTROL, verdict
from kit.pods import SMALL, Pods, render, try_to_render

VALUES = {"release": "parcelwise-metalog-prod", "namespace": "prod" if CONTROL else "parcelwise-production"}
if try_to_render(**VALUES)[0] != 0:
    verdict(True, "the chart refuses the names")
pods = Pods(render(shards=4, settings=SMALL, **VALUES))
for pod in range(3):
    pods.start(pod)
ready = pods.is_ready(0, 20)
verdict(ready, "pod 0 is ready" if ready else f"pod 0 logs: {pods.log(0)[-420:]}")

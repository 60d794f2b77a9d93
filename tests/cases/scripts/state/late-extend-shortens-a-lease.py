"""A consumer's `extend()` is held up on its way, so its client repeats it through another engine. Then it
extends the lease to ten minutes, and the first attempt arrives. Right: that does no harm, and no other
consumer gets the job. --control: the attempt never arrives.
"""

import metalog
from kit.case import CONTROL, verdict
from kit.local import small_cluster
from kit.proxies import SlowWay

with small_cluster() as c:
    first, second = (it["address"] for it in c.nodes("engine"))
    way = SlowWay(first)
    labels = metalog.Queue(metalog.Client([way.address, second]), "labels", lease=8)
    labels.put("parcel 42")
    (job,) = labels.take()
    way.hold()
    job.extend()
    job.extend(600)
    if not CONTROL:
        way.deliver()
    others = metalog.Queue(metalog.Client([second]), "labels").take(wait=20)
    verdict(not others, f"within 22 s of a lease of 600 s, another consumer got {[it.body for it in others]}")

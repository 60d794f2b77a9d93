"""docs/state.md: "A deleted queue delivers only the jobs that were put after it was last used", and no trim
takes a job that isn't done. An operator stops the consumers, of which one has a job, and deletes the queue as
the manual says. A producer then puts a job. Right: that one is delivered after the next trim.
--control: the lease has ended before the deletion.
"""

import time

import metalog
from kit.case import CONTROL, given, verdict
from kit.local import client_of, small_cluster

with small_cluster() as c:
    client = client_of(c)
    labels = metalog.Queue(client, "labels", lease=3)
    labels.put("old")
    given(labels.take(), "the job didn't come")
    time.sleep(4 * CONTROL)
    c.run("release", "labels")
    c.run("release", "labels/$items")
    labels.put("new")
    time.sleep(4)
    client.trim(client.append("filler", "").seq + 1)
    depth = labels.size().depth
    jobs = [job.body for job in labels.take(10, wait=2)]
    verdict(
        "new" in jobs, f"the depth was {depth}, the jobs were {jobs}, and then it was {labels.size().depth}"
    )

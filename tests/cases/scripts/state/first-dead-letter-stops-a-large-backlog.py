"""A queue's backlog takes over half of the storage, so no further tag can be held. Held tags can still grow,
so the consumers can work the backlog off. One job fails in its last attempt. Right: the other jobs can still
be taken and acknowledged. --control: that job succeeds.
"""

import os

import metalog
from kit.case import CONTROL, given, until, verdict
from kit.secured import SecuredCluster, refused

JOBS = 700  # 40 MiB

with SecuredCluster(settings={"storage.capacity": "64MiB", "storage.segment": "4MiB"}) as c:
    client = c.client(timeout=15)
    labels = metalog.Queue(client, "labels", lease=600, attempts=1)
    labels.put("an earlier job")
    labels.take()[0].ack()
    for _ in range(JOBS):
        labels.put("x" * 60_000)

    def holds_are_refused():
        return refused(lambda: client.append(os.urandom(8).hex(), "", hold=True, timeout=1)) == "disk_full"

    given(until(holds_are_refused, 45), "further tags can still be held")
    labels.take()[0].ack()

    (job,) = labels.take()
    job.ack() if CONTROL else job.retry()
    done, errors = 2, []
    while done < JOBS and len(errors) < 2:
        try:
            for job in labels.take(10):
                job.ack()
                done += 1
        except metalog.MetalogError as error:
            errors.append(str(error))
    verdict(done == JOBS, f"{done} of {JOBS} jobs were settled, and the queue's calls failed with {errors}")

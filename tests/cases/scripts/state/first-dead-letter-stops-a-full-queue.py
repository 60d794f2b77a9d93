"""A tenant's consumers have fallen behind, so its queue's backlog is a little over its quota of stored bytes.
Its held tags may go on until it is a quarter over, so the consumers can work the backlog off. One job fails
in its last attempt. Right: the other jobs can still be taken and acknowledged. --control: that job succeeds.
"""

import metalog
from kit.case import CONTROL, given, until, verdict
from kit.secured import SecuredCluster, refused

JOBS = 75  # 4.3 MiB

with SecuredCluster() as c:
    # A full tenant can put no further job, so the quota is lowered once the backlog is there.
    c.cli("quota", "set", "a", "--stored", "8MiB", "--prefix", "a/", *c.target(), "--timeout", 60)
    client = c.client(c.token("--read", "a/", "--append", "a/", "--tenant", "a"), timeout=15)
    labels = metalog.Queue(client, "a/labels", lease=600, attempts=1)
    labels.put("an earlier job")
    labels.take()[0].ack()
    for number in range(JOBS):
        labels.put("x" * 60_000, id=f"job-{number}")
    c.cli("quota", "set", "a", "--stored", "4MiB", "--prefix", "a/", *c.target(), "--timeout", 60)
    is_full = until(lambda: refused(lambda: client.append("a/note", "", timeout=1)) == "disk_full")
    given(is_full, "the tenant isn't over its quota")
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

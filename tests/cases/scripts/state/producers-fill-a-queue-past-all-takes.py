"""A tenant's consumers are down, and its producer puts jobs until the quota refuses them. Then the consumers
are back. No trim takes a job that isn't done, so only they can make room. Right: they can work the backlog
off.
--control: the producer stops a little over the quota.
"""

import metalog
from kit.case import CONTROL, given, verdict
from kit.secured import SecuredCluster, refused

with SecuredCluster() as c:
    c.cli("quota", "set", "a", "--stored", "4MiB", "--prefix", "a/", *c.target(), "--timeout", 60)
    client = c.client(c.token("--read", "a/", "--append", "a/", "--tenant", "a"))
    labels, jobs = metalog.Queue(client, "a/labels", lease=600), 0
    labels.put("an earlier job")
    labels.take()[0].ack()
    while jobs < (75 if CONTROL else 200) and not refused(lambda: labels.put("x" * 60_000, timeout=3)):
        jobs += 1
    given(jobs < 200, "the quota refused nothing")

    root, done, errors = c.client(), 0, []
    while done < jobs and len(errors) < 4:
        try:
            for job in labels.take(10):
                job.ack()
                done += 1
        except metalog.MetalogError as error:
            errors.append(str(error))
            root.trim(root.tail() + 1)
    verdict(
        done == jobs,
        f"{done} of {jobs} jobs were done, and in spite of trims the calls failed with {errors[-1:]}",
    )

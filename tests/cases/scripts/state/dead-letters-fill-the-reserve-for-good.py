"""docs/quotas.md: a full tenant's reserve "is for finishing work, such as takes". A printer is broken, so
jobs fill the quota, and the consumer's batch of 20 uses up its attempts. Then the printer is mended. Right:
with trims, the consumer can finish the jobs and the dead letters. --control: the batch is acknowledged.
"""

import time

import metalog
from kit.case import CONTROL, given, verdict
from kit.secured import SecuredCluster, refused

with SecuredCluster() as c:
    c.cli("quota", "set", "a", "--stored", "1MiB", "--prefix", "a/", *c.target(), "--timeout", 60)
    client = c.client(c.token("--read", "a/", "--append", "a/", "--tenant", "a"), timeout=2)
    labels, root = metalog.Queue(client, "a/labels", lease=2, attempts=1), c.client()
    for queue in labels, labels.dead_letters:
        queue.put("an earlier job")
        queue.take()[0].ack()
    given(any(refused(lambda: labels.put("x" * 20_000)) for _ in range(100)), "the quota refused nothing")
    for job in labels.take(20):
        if CONTROL:
            job.ack()
    time.sleep(4)
    errors = []
    for _ in range(4):
        root.trim(root.append("filler", "").seq + 1)
        time.sleep(1)
        for queue in labels, labels.dead_letters:
            errors.append(refused(lambda queue=queue: [job.ack() for job in queue.take(20)]))
    left = labels.size().depth, labels.dead_letters.size().depth
    use = c.cli("quota", "list", *c.target()).splitlines()[-1]
    verdict(left == (0, 0), f"{left} jobs and dead letters are left, after errors {errors[-2:]}. Use: {use}")

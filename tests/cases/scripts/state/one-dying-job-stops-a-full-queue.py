"""docs/quotas.md: a full tenant's reserve "is for finishing work, such as takes". Jobs of 50 kB fill a quota
of 256 KiB. The consumer fails at the first for good, and acknowledges the others. Right: with trims, that job
becomes a dead letter, and the producer can put again. --control: the first job is acknowledged too.
"""

import time

import metalog
from kit.case import CONTROL, given, option, verdict
from kit.secured import SecuredCluster, refused

BODY = "x" * option("--size", 50_000)

with SecuredCluster() as c:
    c.cli(
        "quota",
        "set",
        "a",
        "--stored",
        option("--quota", "256KiB"),
        "--prefix",
        "a/",
        *c.target(),
        "--timeout",
        60,
    )
    client = c.client(c.token("--read", "a/", "--append", "a/", "--tenant", "a"), timeout=2)
    labels, root = metalog.Queue(client, "a/labels", lease=60, attempts=1), c.client()
    for queue in labels, labels.dead_letters:
        queue.put("an earlier job")
        queue.take()[0].ack()
    given(any(refused(lambda: labels.put(BODY)) for _ in range(10_000)), "the quota refused nothing")

    def trim():
        root.trim(root.append("filler", "").seq + 1)
        time.sleep(2)

    trim()
    poison = labels.take()[0]
    poison.ack() if CONTROL else poison.retry()
    errors = []
    for _ in range(6):
        for queue in labels, labels.dead_letters:
            errors.append(
                refused(lambda queue=queue: [job.ack() for _ in range(20) for job in queue.take(5)])
            )
        trim()
    left = labels.size().depth, labels.dead_letters.size().depth
    error = refused(lambda: labels.put(BODY))
    use = c.cli("quota", "list", *c.target()).splitlines()[-1]
    verdict(
        not error, f"a put gives {error}, with {left} jobs and letters left. Takes: {errors[-2:]}. Use: {use}"
    )

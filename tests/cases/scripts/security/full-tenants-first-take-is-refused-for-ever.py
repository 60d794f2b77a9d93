"""docs/quotas.md: a full tenant's reserve "is for finishing work, such as takes". A producer fills the quota
with jobs before the queue's first consumer starts. No trim takes those. Right: the consumer gets them.
--control: the queue has had a consumer before.
"""

import metalog
from kit.case import CONTROL, given, verdict
from kit.secured import SecuredCluster, refused

with SecuredCluster() as c:
    c.cli("quota", "set", "a", "--stored", "1MiB", "--prefix", "a/", *c.target(), "--timeout", 60)
    client = c.client(c.token("--read", "a/", "--append", "a/", "--tenant", "a"), timeout=3)
    labels, root = metalog.Queue(client, "a/labels"), c.client()
    if CONTROL:
        labels.put("an earlier job")
        labels.take()[0].ack()
    given(any(refused(lambda: labels.put("x" * 20_000)) for _ in range(100)), "the quota refused nothing")
    for _ in range(3):
        error = refused(lambda: labels.take()[0].ack())
        root.trim(root.tail() + 1)
    verdict(not error, f"with {labels.size().depth} jobs waiting, the third take's error was {error}")

"""docs/state.md: "While saves time out, as they do over a quota, the follower reads on". A full tenant's
follower with a saved position reads its backlog in pages of 10. Right: it has them all within 25 s, since
trims may be waiting for it. --control has no `position`.
"""

import time

import metalog
from kit.case import CONTROL, given, verdict
from kit.secured import SecuredCluster, refused

with SecuredCluster() as c:
    c.cli("quota", "set", "a", "--stored", "1MiB", "--prefix", "a/", *c.target(), "--timeout", 60)
    client = c.client(c.token("--read", "a/", "--append", "a/", "--tenant", "a"), timeout=3)
    batch = [metalog.Entry(bytes(256))] * 100
    given(any(refused(lambda: client.append_batch("a/events", batch)) for _ in range(1000)), "no refusal")
    count, got = sum(1 for _ in client.records("a/events")), 0
    began = time.monotonic()
    for page in client.follow_pages("a/events", page_size=10, position=None if CONTROL else "a/reader"):
        got += len(page.records)
        if got == count or time.monotonic() > began + 25:
            break
    verdict(got == count, f"it got {got} of {count} records in {time.monotonic() - began:.1f} s")

"""docs/state.md: each job "is delivered at least once". The only consumer's connection breaks while the
answer to its `take` is on its way, and its client repeats the call with the same ID. Right: it gets the job.
With `attempts=1`, the job must not become a dead letter that no consumer has ever seen.
--control: the connection doesn't break.
"""

import metalog
from kit.case import CONTROL, given, verdict
from kit.local import client_of, configured_engine, small_cluster
from kit.proxies import Link

with small_cluster(engines=1) as c, client_of(c) as client:
    metalog.Queue(client, "mail").put("hello", id="greeting")
    link = Link(configured_engine(c))
    passed = link.on_reply(b'"receipt"', lambda: None if CONTROL else link.break_connections() or Link.DROP)
    with metalog.Client(link.address) as consumer:
        jobs = metalog.Queue(consumer, "mail", lease=2, attempts=1).take(wait=8)
    given(passed.is_set(), "no answer had the job")
    letters = [] if jobs else metalog.Queue(client, "mail").dead_letters.take(wait=10)
    verdict(
        len(jobs) == 1,
        f"the consumer got {[it.id for it in jobs]}, and the dead letters are {[it.id for it in letters]}",
    )

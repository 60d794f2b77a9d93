"""docs/state.md: 4,096 jobs "can be leased or await a retry at once", and a delayed one comes late by at most
its own delay. A burst of 1,100 jobs with a delay of 9 s is followed by 700 with one of a second. Those 700
fail, and are given back for an hour. Right: each of the 700 is delivered once. --control: there is no burst.
"""

import time
from concurrent.futures import ThreadPoolExecutor

import metalog
from kit.case import CONTROL, Stopwatch, given, verdict
from kit.local import client_of, small_cluster

BURST, FAILING = 0 if CONTROL else 1100, 700

with small_cluster() as c, ThreadPoolExecutor(32) as pool:
    mail = metalog.Queue(client_of(c, timeout=60), "mail", lease=120)
    watch = Stopwatch()
    list(pool.map(lambda _: mail.put("burst", delay=9), range(BURST)))
    list(pool.map(lambda _: mail.put("failing", delay=1), range(FAILING)))
    watch.given_under(8)
    seen, end = [], time.monotonic() + 40
    while len(seen) < BURST + FAILING and time.monotonic() < end:
        jobs = mail.take(100, wait=1)
        seen += [job.body for job in jobs]
        list(pool.map(lambda job: job.ack() if job.body == "burst" else job.retry(after=3600), jobs))
    given(seen.count("burst") == BURST, "the burst wasn't delivered")
    count = seen.count("failing")
    verdict(count == FAILING, f"in 40 s, {count} of {FAILING} were delivered, and it has {mail.size()}")

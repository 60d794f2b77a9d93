"""One carrier is down, so a consumer gives its 4,096 jobs back with `retry(after=600)`. A job for another
carrier is due behind them. Right: `take` gives that job. --control: 4,000 jobs are given back.
"""

from concurrent.futures import ThreadPoolExecutor

import metalog
from kit.case import CONTROL, given, verdict
from kit.local import client_of, small_cluster

COUNT = 4000 if CONTROL else 4096
with small_cluster() as c, ThreadPoolExecutor(50) as pool:
    labels = metalog.Queue(client_of(c, timeout=60), "labels", lease=600)
    list(pool.map(labels.put, ["dhl"] * COUNT))
    left = COUNT
    while left:
        given(jobs := labels.take(100, wait=10), "a job didn't come")
        list(pool.map(lambda job: job.retry(after=600), jobs))
        left -= len(jobs)
    labels.put("ups")
    got = [job.body for job in labels.take(1, wait=10)]
    verdict(got == ["ups"], f"take gave {got} in 10 s, and `metalog queue` says: {c.run('queue', 'labels')}")

"""A queue has 1,023 reminders for next week. A job with a delay of a second fails, and is given back for an
hour. Then a job is put with a delay of three seconds. Right: it is late by at most its own delay, as state.md
says. --control: the job that failed is acknowledged instead.
"""

import time

import metalog
from kit.case import CONTROL, given, verdict
from kit.local import client_of, small_cluster

with small_cluster(engines=1) as c, client_of(c) as client:
    queue = metalog.Queue(client, "mail")
    for _ in range(11):
        queue.put_many([metalog.NewJob("reminder", delay=7 * 86400)] * 93)
    queue.put("fails", delay=1)
    jobs = queue.take(wait=5)
    given(jobs, "the first job didn't come")
    jobs[0].ack() if CONTROL else jobs[0].retry(after=3600)
    queue.put("soon", delay=3)
    began = time.monotonic()
    taken = [job.body for job in queue.take(wait=20)]
    verdict(
        taken == ["soon"], f"after {time.monotonic() - began:.0f} s the consumer had {taken}: {queue.size()}"
    )

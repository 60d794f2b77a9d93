"""docs/state.md: past 1,024 delayed jobs, "one may come late by as much as its own delay". A queue has 1,300
reminders for next week, each a second earlier than the one before, and then gets a job with a delay of a
second. Right: that job is delivered within 20 s. --control: all reminders have the same delay. --jitter: each
has a random part of an hour added instead, which shows it in about one run of two.
"""

import random
import sys

import metalog
from kit.case import CONTROL, verdict
from kit.local import client_of, small_cluster

WEEK = 7 * 86400

with small_cluster() as c:
    mail = metalog.Queue(client_of(c, timeout=60), "mail")
    for i in range(1300):
        shift = random.randrange(3600) if "--jitter" in sys.argv else -i
        mail.put("a reminder", delay=WEEK + (0 if CONTROL else shift))
    mail.put("a receipt", delay=1)
    jobs = [job.body for job in mail.take(wait=20)]
    verdict(jobs == ["a receipt"], f"in 20 s the queue gave {jobs}, and has {mail.size()}")

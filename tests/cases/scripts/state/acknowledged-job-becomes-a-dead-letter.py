"""A consumer acknowledges its job after the lease of the last attempt has ended. Right: that succeeds exactly
if the job is no dead letter. --control: the lease is long.
"""

import time

import metalog
from kit.case import CONTROL, verdict
from kit.local import client_of, small_cluster

with small_cluster() as c:
    payouts = metalog.Queue(client_of(c), "payouts", attempts=1, lease=600 if CONTROL else 0.1)
    payouts.put({"amount": 10})
    (job,) = payouts.take()
    time.sleep(2)
    try:
        job.ack()
    except metalog.Conflict as error:
        verdict(payouts.dead_letters.take(wait=20), f"refused: {error}")
    letters = payouts.dead_letters.take(wait=2)
    verdict(not letters, f"the acknowledgement succeeded, and there are {len(letters)} dead letters")

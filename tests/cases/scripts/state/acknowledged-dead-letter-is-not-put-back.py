"""An operator acknowledges a dead letter, and then puts it back under its ID. Right: the job is delivered
again, or the `put` fails. --control: it is put back first.
"""

import metalog
from kit.case import CONTROL, given, verdict
from kit.local import client_of, small_cluster

with small_cluster() as c:
    payouts = metalog.Queue(client_of(c), "payouts", attempts=1)
    payouts.put({"amount": 10}, id="payout-7")
    payouts.take()[0].retry()
    letters = payouts.dead_letters.take(wait=20)
    given(letters, "no dead letter came")
    if not CONTROL:
        letters[0].ack()
    try:
        put = payouts.put(letters[0].body, id=letters[0].id)
    except metalog.MetalogError as error:
        verdict(not CONTROL and not error.retry, f"refused: {error}")
    jobs = [job.id for job in payouts.take(wait=5)]
    verdict(jobs, f"put gave {put}, and the queue {jobs}")

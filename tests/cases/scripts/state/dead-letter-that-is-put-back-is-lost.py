"""docs/state.md says to use `job.id` as the idempotency key of a job's work. So an operator who puts a dead
letter back keeps its ID, and then acknowledges the dead letter. Right: the job is delivered again, or the
`put` fails, so that it stays a dead letter. --control: it is put back under another ID.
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
    try:
        put = payouts.put(letters[0].body, id=letters[0].id + "/2" * CONTROL)
    except metalog.MetalogError as error:
        verdict(True, f"refused: {error}")
    letters[0].ack()
    jobs = [job.id for job in payouts.take(wait=5)]
    verdict(
        jobs,
        f"put gave {put}, the queue {jobs}, and {payouts.dead_letters.size().depth} dead letters are left",
    )

"""docs/state.md: `metalog release NAME` "lets the next trim delete" a key, queue, lock or position. A queue
has one job that awaits a retry, and 20 later ones that are acknowledged. It is released and trimmed. Right:
no acknowledged job is delivered again, whether the queue is deleted or kept. --control: it isn't released.
"""

import metalog
from kit.case import CONTROL, given, verdict
from kit.local import client_of, run_metalog, small_cluster

with small_cluster() as c:
    client = client_of(c)
    payouts = metalog.Queue(client, "payouts")
    for number in range(21):
        payouts.put(number, id=f"payout-{number}")
    failing, *done = payouts.take(100)
    given(len(done) == 20, "the jobs didn't come")
    failing.retry(after=3600)
    for job in done:
        job.ack()
    if not CONTROL:
        run_metalog("release", "payouts", "--dir", c.dir)
    client.trim(client.append("filler", "").seq + 1)
    again = [job.id for job in payouts.take(100, wait=2) if job.id != failing.id]
    verdict(not again, f"{len(again)} of 20 acknowledged jobs were delivered again: {again[:3]}")

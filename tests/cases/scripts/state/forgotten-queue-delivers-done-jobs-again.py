"""A queue has one job that awaits a retry, and 20 later ones that are acknowledged. It is released, trimmed
and forgotten before an engine has measured it. Right: no acknowledged job is delivered again.
--control: the log is trimmed without forgetting.
"""

import metalog
from kit.case import CONTROL, given, verdict
from kit.local import client_of, small_cluster

with small_cluster(engines=1, set=["retention.ids=200ms"]) as c:
    client = client_of(c)
    payouts = metalog.Queue(client, "payouts")
    for number in range(21):
        payouts.put(number, id=f"payout-{number}")
    failing, *done = payouts.take(100)
    given(len(done) == 20, "the jobs didn't come")
    failing.retry(after=3600)
    for job in done:
        job.ack()
    c.run("release", "payouts")
    client.trim(client.append("filler", "").seq + 1, forget=not CONTROL, wait=True)
    again = [job.id for job in payouts.take(100, wait=2) if job.id != failing.id]
    verdict(not again, f"{len(again)} of 20 acknowledged jobs were delivered again: {again[:3]}")

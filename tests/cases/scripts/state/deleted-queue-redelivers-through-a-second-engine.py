"""A queue has one job that awaits a retry, and 20 later ones that are acknowledged through one engine.
It is released and trimmed, and a consumer of the other engine takes. Right: no acknowledged job comes again.
--control: that consumer uses the first engine.
"""

import metalog
from kit.case import CONTROL, given, verdict
from kit.local import small_cluster

with small_cluster(engines=2) as c:
    first, second = (metalog.Client(engine["address"], timeout=60) for engine in c.nodes("engine"))
    payouts = metalog.Queue(first, "payouts")
    for number in range(21):
        payouts.put(number, id=f"payout-{number}")
    failing, *done = payouts.take(100)
    given(len(done) == 20, "the jobs didn't come")
    failing.retry(after=3600)
    for job in done:
        job.ack()
    first.release("payouts")
    first.trim(first.append("filler", "").seq + 1)
    jobs = metalog.Queue(first if CONTROL else second, "payouts").take(100, wait=2)
    again = [job.id for job in jobs if job.id != failing.id]
    verdict(not again, f"{len(again)} of 20 acknowledged jobs were delivered again")

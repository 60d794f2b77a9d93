"""A queue has a leased job, and a later one that is acknowledged. The only engine that has served it dies,
and it is released, trimmed and forgotten before another has measured it. Right: the acknowledged job isn't
delivered again. --control: its items are released too.
"""

import metalog
from kit.case import CONTROL, verdict
from kit.local import small_cluster

with small_cluster(engines=2, set=["retention.ids=200ms"]) as c:
    first, second = (metalog.Client(engine["address"], timeout=60) for engine in c.nodes("engine"))
    payouts = metalog.Queue(first, "payouts")
    payouts.put("leased")
    payouts.put("done")
    payouts.take(2)[1].ack()
    c.kill(c.nodes("engine")[0])
    second.release("payouts")
    if CONTROL:
        second.release("payouts/$items")
    second.trim(second.append("filler", "").seq + 1, forget=True, wait=True)
    again = [job.body for job in metalog.Queue(second, "payouts").take(2)]
    verdict("done" not in again, f"the deleted queue delivered {again}")

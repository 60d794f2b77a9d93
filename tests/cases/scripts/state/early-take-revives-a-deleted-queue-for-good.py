"""A queue has one leased job, and 20 acknowledged ones behind it. It is released and trimmed. A consumer
takes one job through another engine at once, and more 12 s later. No node fails. Right: the later take gets
no done job, as docs/state.md allows that only for five seconds after the trim. --control: there is no early
take.
"""

import time

from kit.case import CONTROL, verdict
from kit.local import small_cluster
from metalog import Client, Queue

with small_cluster(engines=2) as c:
    first, second = (Client([it["address"]]) for it in c.nodes("engine"))
    time.sleep(8)  # The engines have looked for queues.
    queue = Queue(first, "payouts", lease=600)
    for number in range(21):
        queue.put(number)
    for job in queue.take(21)[1:]:
        job.ack()
    c.run("release", "payouts")
    first.trim(first.append("other", "x").seq)
    queue = Queue(second, "payouts", lease=600)
    if not CONTROL:
        queue.take(1, wait=0)
    time.sleep(12)
    again = [job.body for job in queue.take(50, wait=0)]
    verdict(not again, f"12 s after the trim, {len(again)} of 20 acknowledged jobs were delivered again")

"""docs/state.md: "Release its `$items` too, to delete all its jobs", and docs/lifetime.md: "The records then
go as soon as a trim has passed the tag's last record, which may be at once." A trim has passed a queue and
its backlog. The queue is released, and then its items. Right: no earlier job is delivered.
--control: the items are released first.
"""

import metalog
from kit.case import CONTROL, given, verdict
from kit.local import client_of, small_cluster
from kit.secured import refused

with small_cluster() as c:
    client = client_of(c)
    payouts = metalog.Queue(client, "payouts")
    payouts.put("done")
    payouts.take()[0].ack()
    payouts.put("unwanted")
    client.trim(client.tail() + 1)
    for tag in sorted(["payouts", "payouts/$items"], reverse=CONTROL):
        client.release(tag)
    given(refused(lambda: client.read("payouts")) == "trimmed", "the queue's value wasn't deleted")
    payouts.put("new")
    jobs = [job.body for job in payouts.take(9)]
    verdict(jobs == ["new"], f"the queue that was deleted with its items delivered {jobs}")

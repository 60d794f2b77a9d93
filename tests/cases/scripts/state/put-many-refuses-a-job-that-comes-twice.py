"""A producer queues a batch of incoming messages under their own IDs, and one was delivered to it twice.
Right: each job is put once, and the second copy is a duplicate, as with `put`. --control: the second copy
comes in the next call.
"""

import metalog
from kit.case import CONTROL, verdict
from kit.core_log import attempt
from kit.local import client_of, small_cluster

with small_cluster(engines=1) as c, client_of(c) as client:
    queue = metalog.Queue(client, "labels")
    jobs = [metalog.NewJob({"parcel": n}, id=f"parcel-{n}") for n in (1, 2, 1)]
    answers = [
        attempt(lambda part=part: queue.put_many(part))
        for part in ([jobs[:2], jobs[2:]] if CONTROL else [jobs])
    ]
    taken = sorted(job.id for job in queue.take(10))
    verdict(taken == ["parcel-1", "parcel-2"], f"the answers were {answers}, and the queue had {taken}")

"""docs/state.md: a `put` with a dead letter's ID fails only "after its acknowledgement". A forgetting has
passed a job, whose last lease then ends while producers repeat its `put`. Nobody takes, acknowledges or
erases a dead letter. That is tried with up to 60 jobs. Right: no repeat is told that its letter has been
acknowledged, and to use a new ID. --control: a trim that forgets nothing.
"""

import threading
import time

import metalog
from kit.case import CONTROL, given, until, verdict
from kit.secured import SecuredCluster

refusals = []


def repeat(client, name, end):
    while time.monotonic() < end:
        try:
            metalog.Queue(client, name).put("label", id="job")
        except metalog.MetalogError as error:
            if error.code == "id_reused":
                refusals.append(str(error))


with SecuredCluster(storage=3, secret=False, settings={"retention.ids": "2s"}) as c:
    client, producers = c.client(), [c.client() for _ in range(6)]
    queues = [metalog.Queue(client, f"labels/{it}", lease=0.1, attempts=1) for it in range(1, 61)]
    for queue in queues:
        queue.put("label", id="job")
    before = client.append("filler", "").seq
    c.cli("trim", "--before", before, *([] if CONTROL else ["--forget", "--wait"]), *c.target())
    for queue in queues:
        given(queue.take(1, wait=10), "the job wasn't delivered")
        end = time.monotonic() + 0.25
        threads = [threading.Thread(target=repeat, args=(it, queue.name, end)) for it in producers]
        for thread in threads:
            thread.start()
        for thread in threads:
            thread.join()
        given(until(lambda queue=queue: queue.dead_letters.size().depth), "no dead letter waits")
        if refusals:
            break
    verdict(
        not refusals,
        f"job {queues.index(queue) + 1} waits as a dead letter, and its repeats were told {refusals[:1]}",
    )

"""A repeated `put` is a `duplicate` while its record is kept. A queue has a long job under way, so all later
items are kept. Job "done" is acknowledged. Job "back" dies, and is put back as docs/state.md says, so it is
waiting again. The log is trimmed, and the producer repeats both puts. Right: both are duplicates, and neither
is told that its job has left the queue and needs a new ID. --control: there is no trim.
"""

import time

import metalog
from kit.case import CONTROL, finish, given
from kit.local import client_of, small_cluster


def repeat(id):
    try:
        return id, labels.put(id, id=id).duplicate, "it was accepted"
    except metalog.MetalogError as error:
        return id, False, f"{error.outcome}, {error}"


with small_cluster() as c:
    client = client_of(c)
    labels = metalog.Queue(client, "labels", attempts=1)
    labels.put("a long job")
    metalog.Queue(client, "labels", lease=3000).take()
    labels.put("done", id="done")
    labels.take()[0].ack()
    labels.put("back", id="back")
    labels.take()[0].retry()
    (letter,) = labels.dead_letters.take(wait=30)
    labels.put(letter.body, id=letter.id)
    letter.ack()
    time.sleep(8)  # The engine releases the letter's record.
    if not CONTROL:
        client.trim(client.tail() + 1)
    given(all(client.by_id("labels/$items", id) for id in ("done", "back")), "the puts' records are gone")
    findings = [repeat("back"), repeat("done")]
    given([job.id for job in labels.take(5)] == ["back"], "the job wasn't waiting")
    finish(findings)

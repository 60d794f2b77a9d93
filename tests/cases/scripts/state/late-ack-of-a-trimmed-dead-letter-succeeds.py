"""docs/state.md: "A late `ack` still counts, unless that was the job's last attempt. Then the job is a dead
letter, and `ack` fails with `Conflict`." A consumer outlasts a job's last lease. An operator puts the letter
back, and the log is trimmed. Then the consumer acknowledges. Right: that fails, or else the job isn't
delivered again. --control: no trim.
"""

import metalog
from kit.case import CONTROL, given, until, verdict
from kit.local import client_of, small_cluster
from kit.secured import refused

with small_cluster() as c:
    client = client_of(c)
    labels = metalog.Queue(client, "labels", lease=1, attempts=1)
    labels.put("parcel", id="42")
    (slow,) = labels.take(wait=10)
    (letter,) = metalog.Queue(client, "labels").dead_letters.take(wait=30)
    labels.put(letter.body, id=letter.id)
    letter.ack()

    def is_gone():
        client.trim(client.tail() + 1)
        return refused(lambda: client.read("labels/$dead/$items")) == "trimmed"

    given(CONTROL or until(is_gone, 30, 0.5), "the letter wasn't trimmed")
    error = refused(slow.ack)
    again = [job.id for job in labels.take(wait=2)]
    verdict(error or not again, f"the ack gave {error or 'success'}, and then these were delivered: {again}")

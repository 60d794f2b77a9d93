"""docs/state.md: to put a dead letter back, call `put(letter.body, id=letter.id)` and then `letter.ack()`,
and the right to append is enough for `put`. A repair tool has every right to the dead letters, and may only
append to the queue, through the producers' client. Right: the job is delivered again, or the `put` fails.
--control: the producers' token may read too.
"""

import metalog
from kit.case import CONTROL, given, verdict
from kit.secured import SecuredCluster

with SecuredCluster() as c:
    consumer = metalog.Queue(c.client(c.tenant("labels")), "labels", attempts=1)
    token = c.tenant("labels") if CONTROL else c.token("--append", "labels")
    producer = metalog.Queue(c.client(token), "labels")
    producer.put({"parcel": 42}, id="parcel-42")
    consumer.take()[0].retry()
    letters = consumer.dead_letters.take(wait=10)
    given(letters, "no dead letter came")
    try:
        put = producer.put(letters[0].body, id=letters[0].id)
    except metalog.MetalogError as error:
        verdict(True, f"the put failed with {error.code}")
    letters[0].ack()
    jobs = consumer.take(wait=3)
    verdict(
        jobs, f"{put}: {len(jobs)} jobs came, and {consumer.dead_letters.size().depth} dead letters are left"
    )

"""A token may only send signals under `shop/`. It sends one to the name of a queue whose consumers haven't
begun, and one to the name of another queue's dead letters. A trim follows, as a retention's would.
Right: "no trim takes a job that isn't done", so the job and the letter are still there.
--control: no signal is sent.
"""

import contextlib
import os

import metalog
from kit.case import CONTROL, finish, given, until
from kit.local import client_of, give_a_secret, small_cluster

with small_cluster(engines=1) as c:
    token_with = give_a_secret(c)
    os.environ["METALOG_TOKEN"] = token_with("--all")
    owner, sender = client_of(c), client_of(c, token=token_with("--signal", "shop/"))
    new, old = metalog.Queue(owner, "shop/new"), metalog.Queue(owner, "shop/old", attempts=1)
    new.put("job")
    old.put("job")
    old.take()[0].retry()
    given(until(lambda: old.dead_letters.size().depth), "the job didn't die")
    queues = [new, old.dead_letters]
    for queue in [] if CONTROL else queues:
        with contextlib.suppress(metalog.MetalogError):
            sender.append(queue.name, '{"event": "hello"}', id="signal/1")
    owner.append("filler", "")
    owner.trim(owner.tail() + 1)
    counts = {it.name: len(it.take(wait=2)) for it in queues}
    finish([(name, count == 1, f"{count} of 1 jobs are left") for name, count in counts.items()])

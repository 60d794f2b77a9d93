"""docs/state.md: each job "is delivered at least once". Consumers with `attempts=1` acknowledge every job
that they get, while their engine is restarted in good order, as in an upgrade. Right: no job becomes a dead
letter that no consumer has seen. --control: the other engine is restarted.
"""

import signal
import threading
import time

import metalog
from kit.case import CONTROL, given, later, scratch, until, verdict
from kit.local import Restartable

c = Restartable(scratch(), "--engines", 2, "--cores", 2, "--shards", 4)
later(c.close)
endpoints = [node["address"] for node in c.nodes("engine").values()]
jobs, seen, ended = metalog.Queue(metalog.Client(endpoints), "mail"), set(), threading.Event()
for _ in range(300):
    jobs.put_many([metalog.NewJob("hello")] * 100)


def consume():
    queue = metalog.Queue(metalog.Client(endpoints), "mail", lease=6, attempts=1)
    while not ended.is_set():
        for job in queue.take():
            seen.add(job.id)
            job.ack()


consumers = [threading.Thread(target=consume) for _ in range(8)]
for consumer in consumers:
    consumer.start()
engine = "engine1" if CONTROL else "engine0"
for _ in range(8):
    time.sleep(2)
    c.signal(engine, signal.SIGTERM)
    given(until(lambda: not c.pid(engine)), "the engine didn't stop")
    c.start(engine)
    given(c.healthy(30), "the engine didn't start")
ended.set()
for consumer in consumers:
    consumer.join()
jobs.take()[0].ack()
given(until(lambda: jobs.size().leased == 0, 30), "jobs stay leased")
time.sleep(1)
unseen = [letter.id for letter in jobs.dead_letters.take(100) if letter.id not in seen]
verdict(not unseen, f"{len(unseen)} dead letters were never delivered, beside {len(seen)} jobs that were")

"""An HTTP consumer's `take` meets a paused engine. It hangs up, and goes on through another. When the first
engine wakes, the old attempt must do no harm: each job must reach a consumer, and none may become a dead
letter that nobody has seen. --control: the take has a `wait`.
"""

import time

from kit.case import CONTROL, given, verdict
from kit.local import Engine, small_cluster

JOBS = 30


def queue(engine, verb, body=None, name="labels", **query):
    return engine.call("POST", f"/v1/queues/{verb}", body, name=name, **query)[1]


def work(engine, wait=None):
    taken = queue(engine, "take", max=10, lease=3, attempts=1, wait=wait)
    for job in taken["jobs"] if taken else []:
        seen.add(job["body"])
        queue(engine, "settle", receipt=job["receipt"], action="ack")
    return taken and taken["jobs"]


with small_cluster() as c:
    first, second = c.nodes("engine")
    other, seen = Engine(second["http"]), set()
    for number in range(JOBS):
        queue(other, "put", str(number))
    c.pause(first)
    given(
        work(Engine(first["http"], timeout=12), 1 if CONTROL else None) is None, "the paused engine answered"
    )
    given(work(other), "the other engine gave no jobs")
    c.resume()
    time.sleep(2)
    while work(other, wait=8):
        pass
    dead = [job["body"] for job in queue(other, "take", name="labels/$dead", max=100)["jobs"]]
    verdict(
        len(seen) == JOBS, f"{len(seen)} of {JOBS} jobs were delivered, and these are dead letters: {dead}"
    )

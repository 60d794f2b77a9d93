"""Engines race for a queue, so one forwards its calls. Consumers of each then give up their takes
while storage is paused. No job may lose an attempt by that. --control: there is no such take.
"""

import time
from concurrent.futures import ThreadPoolExecutor

from kit.case import CONTROL, verdict
from kit.local import Engine, small_cluster


def queue(engine, verb, body=None, **query):
    return engine.call("POST", f"/v1/queues/{verb}", body, name="jobs", **query)[1]


def take_and_ack(engine):
    jobs = queue(engine, "take", wait=2, attempts=1)["jobs"]
    for job in jobs:
        queue(engine, "settle", receipt=job["receipt"], action="ack")
    return [job["attempt"] for job in jobs]


def race(url):
    engine = Engine(url)
    for _ in range(20):
        queue(engine, "put", "1")
        take_and_ack(engine)


with small_cluster() as c, ThreadPoolExecutor(8) as pool:
    urls, storage, attempts = c.urls(), c.nodes("storage"), []
    list(pool.map(race, urls * 4))
    for url in urls:
        queue(Engine(url), "put", "1")
        c.pause(*storage)
        if not CONTROL:
            impatient = Engine(url, timeout=0.1)
            queue(impatient, "take", wait=5, attempts=1)
            impatient.conn.close()
        time.sleep(0.05)
        c.resume()
        time.sleep(0.3)
        attempts += take_and_ack(Engine(url))
    verdict(attempts == [1, 1], f"the two jobs came with the attempts {attempts}")

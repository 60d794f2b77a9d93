"""Consumers acknowledge jobs while their engine stalls now and then, so some acknowledgements time out.
Right: one that fails as `not_applied` has no effect, so its job is still leased, and will be delivered again.
--control: the acknowledgements outwait the stalls.
"""

import random
import threading
import time
from concurrent.futures import ThreadPoolExecutor

from kit.case import CONTROL, verdict
from kit.local import Engine, small_cluster

with small_cluster(engines=1) as c, ThreadPoolExecutor(24) as pool:
    (node,), ended, refused, gone = c.nodes("engine"), threading.Event(), [], []

    def consume(name):
        engine = Engine(node["http"])

        def queue(verb, body=None, **query):
            return engine.call("POST", f"/v1/queues/{verb}", body, name=name, **query)

        while not ended.is_set():
            queue("put", "1")
            for job in queue("take", lease=3600)[1].get("jobs", []):
                time.sleep(random.random() / 200)
                receipt = job["receipt"]
                status, answer = queue(
                    "settle", receipt=receipt, action="ack", timeout=60 if CONTROL else 0.1
                )
                if status != 200 and answer["outcome"] == "not_applied":
                    refused.append(receipt)
                    if queue("settle", receipt=receipt, action="extend", lease=3600)[0] == 409:
                        gone.append(receipt)

    consumers = [pool.submit(consume, f"labels{number % 4}") for number in range(24)]
    for _ in range(200):
        time.sleep(0.05 + random.random() / 20)
        c.pause(node)
        time.sleep(0.15)
        c.resume()
        if gone:
            break
    ended.set()
    for consumer in consumers:
        consumer.result()
    verdict(
        not gone,
        f"{len(refused)} acknowledgements failed as not_applied, and {len(gone)} of their jobs are gone",
    )

"""Six SDK calls of `apply`, and one of `put`, are held up on their way to an engine. Each client retries
through another engine, and is answered. Later a trim takes their records, the window of IDs passes, and the
first attempts arrive. Right: they do no harm, as with an append, so that each call counts once.
--control: they arrive before the trim.
"""

import random
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import metalog
from kit.case import CONTROL, finish
from kit.local import small_cluster
from kit.proxies import SlowWay


def reducer(account, op):
    return {"charges": account["charges"] + (op == "charge"), "views": account["views"] + 1}, None


def accounts(client):
    return metalog.State(client, "account/", reducer, initial={"charges": 0, "views": 0})


with small_cluster(set=["retention.ids=1s"]) as c, ThreadPoolExecutor(24) as pool:
    first, second = (it["address"] for it in c.nodes("engine"))
    client, way, ended = metalog.Client([first]), SlowWay(first), threading.Event()
    labels = metalog.Queue(client, "labels")
    way.hold()
    ways = [SlowWay(first) for _ in range(6)]
    for number, each in enumerate(ways):
        each.hold()
        accounts(metalog.Client([each.address, second])).apply("7", "charge", id=f"order-{number}")
    metalog.Queue(metalog.Client([way.address, second]), "labels").put("parcel 42", id="parcel-42")
    metalog.Client([way.address, second]).append("invoice/7", "charged", id="order-1")
    labels.take()[0].ack()

    def keep_busy():
        while not ended.is_set():
            accounts(client).apply("7", "view")
            time.sleep(random.random() / 50)

    writers = [pool.submit(keep_busy) for _ in range(24)]
    try:
        time.sleep(2)
        for _ in range(0 if CONTROL else 18):
            client.trim(client.tail() + 1)
            time.sleep(2)
        tail = client.tail()
        for each in way, *ways:
            each.deliver()
    finally:
        ended.set()
    charges, jobs = accounts(client).get("7")["charges"], [job.id for job in labels.take(wait=1)]
    records = client.read("invoice/7", after=tail).records
    finish(
        [
            ("apply", charges == 6, f"6 calls made {charges} charges"),
            ("put", not jobs, f"after its job was acknowledged, the queue gave {jobs}"),
            ("append", not records, f"it made {len(records)} further records"),
        ]
    )

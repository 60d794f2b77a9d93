"""A cluster of a4a6fed gets 186,000 tags with one record each, and is started by this build. Six callers
then each append one batch of 1,000 records with 31 of those tags as further tags. No node fails. Right: all
six are acknowledged within 30 s. The control founds the cluster with this build, and `--stay` never upgrades
it. METALOG_OLD_BINARY names the program of a4a6fed.
"""

import os
import random
import sys
import time
from concurrent.futures import ThreadPoolExecutor

import metalog
from kit.case import BIN, CONTROL, given, old_binary, option, scratch, verdict
from kit.hosts import Local, nodes_of
from metalog import Entry, request

old = old_binary("a4a6fed")
batches, size = option("--batches", 6), option("--size", 3000)
shape = ["--engines", 1, "--shards", 16, "--storage", 1, "--f", 0, "--storage-loops", 1]
c = Local(scratch() + "/c", *shape, binary=BIN if CONTROL else old)
engines = [n["address"] for n in nodes_of(c.file) if n["role"] == "engine"]
tags = [f"parcel/{i}" for i in range(31_000 * batches)]
filled = metalog.Client(engines, timeout=60).gather(request.append(tag, os.urandom(size)) for tag in tags)
given(not any(isinstance(it, Exception) for it in filled), "appends failed")
c.must("down")
c.bin = old if "--stay" in sys.argv else BIN
c.must("up")
random.shuffle(tags)
client = metalog.Client(engines, timeout=30)


def load(truck):
    own = tags[truck::batches]
    began = time.monotonic()
    try:
        client.append_batch(f"truck/{truck}", [Entry(b"x", str(i), own[i::1000]) for i in range(1000)])
    except metalog.MetalogError as error:
        return error.code
    return round(time.monotonic() - began, 1)


with ThreadPoolExecutor(batches) as pool:
    took = list(pool.map(load, range(batches)))
verdict(all(isinstance(it, float) for it in took), f"the batches' seconds or errors: {took}")

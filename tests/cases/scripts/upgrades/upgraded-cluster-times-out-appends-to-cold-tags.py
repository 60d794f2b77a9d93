"""A cluster of a4a6fed gets 50,000 tags with one record of 16 kB each, and is started by this build. Eight
threads with default options then gather 12,500 tiny appends, each with four of those tags as further tags. No
node fails. Right: all are acknowledged. The control founds the cluster with this build, and `--stay` never
upgrades it. METALOG_OLD_BINARY names the program of a4a6fed.
"""

import os
import random
import sys
import time
from concurrent.futures import ThreadPoolExecutor

import metalog
from kit.case import BIN, CONTROL, given, old_binary, scratch, verdict
from kit.hosts import Local, nodes_of
from metalog import request

old = old_binary("a4a6fed")
shape = ["--engines", 1, "--shards", 16, "--storage", 1, "--f", 0, "--storage-loops", 1]
c = Local(scratch() + "/c", *shape, binary=BIN if CONTROL else old)
engines = [n["address"] for n in nodes_of(c.file) if n["role"] == "engine"]
tags, data = [f"parcel/{i}" for i in range(50_000)], os.urandom(16_000)
filled = metalog.Client(engines, timeout=60).gather(request.append(tag, data) for tag in tags)
given(not any(isinstance(it, Exception) for it in filled), "appends failed")
c.must("down")
c.bin = old if "--stay" in sys.argv else BIN
c.must("up")
random.shuffle(tags)
began = time.monotonic()
appends = [request.append(f"box/{i}", "x", also=tags[i : i + 4]) for i in range(0, len(tags), 4)]
with ThreadPoolExecutor(8) as pool:
    parts = pool.map(metalog.Client(engines).gather, (appends[i::8] for i in range(8)))
    results = [it for part in parts for it in part]
failed = sum(isinstance(it, Exception) for it in results)
verdict(not failed, f"{failed} of {len(results)} appends failed, in {time.monotonic() - began:.1f} s")

"""The packaged alert MetalogDiskDamage is for "A disk has returned wrong bytes". A byte of an index file is
flipped, and the node logs the damage. One of the metrics that the alert reads must then be above zero. The
control damages nothing, and wants no alert.
"""

import glob
import os
import re
import time
from pathlib import Path

from kit.case import CONTROL, given, scratch, until, verdict
from kit.hosts import Local
from kit.local import Engine

root = scratch()

rule = re.search(r"alert: MetalogDiskDamage\s+expr: (.*)", Path("packaging/alerts.yml").read_text())[1]
watched = re.findall(r"metalog_\w+", rule)
c = Local(root + "/c", "--engines", 1, "--shards", 2, "--set", "storage.index_postings=2000")
engine = Engine(c.url())
for i in range(400):
    given(
        engine.append(f"{i}.0", f"r{i}", b"record %d." % i, also=[f"{i}.{k}" for k in range(1, 32)])[0]
        == 201,
        "an append failed",
    )
time.sleep(2)
c.must("down")
if not CONTROL:
    with open(max(glob.glob(c.dir + "/storage0/loop-0/index-[0-9]*"), key=os.path.getsize), "r+b") as file:
        data = bytearray(file.read())
        data[len(data) // 3] ^= 1
        file.seek(0)
        file.write(data)
c.must("up")
node = Engine(c.node("storage0")["http"])


def lines():
    return [
        line
        for line in (node.get("/metrics")[1] or b"").decode().splitlines()
        if re.split("[{ ]", line)[0] in watched
    ]


fires = until(lambda: any(float(line.split()[-1]) > 0 for line in lines()), 15)
logged = [line[25:] for line in c.log("storage0").splitlines() if "damaged" in line]
given(CONTROL or fires or logged, "the node didn't notice the damage")
verdict(fires != CONTROL, f"the node logged {logged[:1]}, and the alert's metrics are {lines()}")

"""The cluster stops within a second of a backup, and one storage node's folder is left out of the
restore. That node must halt, or else give only the restored history. Every record that the restored
cluster acknowledges must be read back, also while the shard's primaries are killed and restarted in turn.
All settings are defaults: a trim 15 s earlier brings on an index checkpoint in that last second. The
control restores that folder too. --no-trim leaves the checkpoint out.
"""

import os
import sys
import time
from pathlib import Path

from kit.case import BIN, CONTROL, given, in_time, must_run, scratch, until, verdict
from kit.hosts import Hosts, append
from kit.local import Engine

root = scratch()
c = Hosts(root + "/c", [f"127.0.0.{i}" for i in (1, 2, 3)], "--shards", 1)
c.start()
given(c.healthy() and len(append(c.url(), "before", 20)) == 20, "the cluster doesn't serve")
engine = Engine(c.url())


def anchor():
    return Path(
        c.nodes["storage1"]["dir"] + "/loop-0/anchor"
    ).read_bytes()  # Only read, for the timing: it is saved once a second.


def write_until(done, tag="steady", prefix=None):
    count = 0
    while not done():
        engine.append(tag, f"{prefix}{count}" if prefix else os.urandom(8).hex(), b"old history")
        count += 1
        time.sleep(0.005)
    return count


def write_for(seconds, *more):
    end = time.time() + seconds
    return write_until(lambda: time.time() > end, *more)


def write_until_saved():
    last = anchor()
    write_until(lambda: anchor() != last)


write_until_saved()
write_for(0.5)
if "--no-trim" not in sys.argv:
    given(engine.call("POST", "/v1/trim", before=10, upto=20)[0] == 200, "the trim failed")
write_for(14.1)
write_until_saved()
began = time.time()
must_run(BIN, "backup", root + "/backup", "--insecure", "--config", c.file)
lost = write_for(began + 0.85 - time.time(), "parcel", "lost")
c.stop()
in_time(lost > 10, "too few appends came in that second")

c.restore(
    root + "/backup",
    *[
        name
        for name in c.on("127.0.0.1", "127.0.0.2", "127.0.0.3", data=True)
        if CONTROL or name != "storage1"
    ],
)
c.start()
well, engine = c.healthy(10), Engine(c.url())
acked = {}
for i in range(lost + 20):
    status, answer = engine.append("parcel", f"new{i}", b"new history")
    given(status == 201, f"an append to the restored cluster failed: {answer}")
    acked[answer["seq"]] = f"new{i}"
if "storage1" in c.halted():
    verdict(True, "the node that wasn't restored halted")
for _turn in range(6):
    name = c.status()["shards"][0]["primary"]
    c.stop(name)
    until(lambda name=name: c.status()["shards"][0]["primary"] != name, 5)
    status, page = Engine(c.url(), timeout=15).get(tag="parcel")
    given(status == 200, f"the read failed: {page}")
    read = {r["seq"]: r["id"] for r in page["records"]}
    if read != acked:
        wrong = [seq for seq in acked if read.get(seq) != acked[seq]]
        verdict(
            False,
            f"no node halted, and status --check {'passed' if well else 'failed'}. After the primary "
            f"{name} is killed, {len(wrong)} of {len(acked)} acknowledged records "
            f"are gone: number {wrong[0]} was acknowledged as {acked[wrong[0]]}, and reads as "
            f"{read.get(wrong[0])}",
        )
    if name == "storage1":
        break
    c.start(name)
    c.healthy(10)
given(name == "storage1" or CONTROL, "storage1 never became the primary")
verdict(True, f"all {len(acked)} records were read back")

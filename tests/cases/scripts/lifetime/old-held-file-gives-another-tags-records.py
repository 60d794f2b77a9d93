"""One storage node of three is killed while it copies held records forward, and its folder is copied aside.
One tag is released, and the node starts again and ends the copying. Later its held file, and no other, is put
back from that copy. That is one partly old disk. Right: each held tag reads as its own records, or the read
fails. `--control` puts no file back.
"""

import base64
import os
import shutil
import signal
import time

from kit.case import CONTROL, given, scratch, until, verdict
from kit.nodes import nodes_from_up

root = scratch()
c = nodes_from_up(root + "/c", "--storage", 3, "--shards", 1, "--engines", 1, "--set", "retention.ids=0")
stores, engine = c.named("storage"), c.engine()
victim = stores[0]
tags = [f"account/{n:03}" for n in range(400)]


def data_of(tag):
    return f"balance of {tag} ".encode().ljust(60_000, b".")


def held_bytes():
    return sum(map(os.path.getsize, c.files(victim, "held-*")))


def trim():
    given(c.cli("trim", "--before", c.put("other", os.urandom(8).hex(), b"x") + 1)[0] == 0, "no trim")


def restart(name):
    c.stop(name, how=signal.SIGTERM)
    c.start(name)
    given(c.healthy(), "not healthy")


c.put("first", "open", b"x", engine, hold="true")
trim()
given(until(lambda: held_bytes() and c.files(victim, "index.manifest"), 40), "no held file")
(path,) = c.files(victim, "held-*")  # A pass's scratch file has such a name too.
first_bytes = os.path.getsize(path)

seqs = {tag: c.put(tag, "open", data_of(tag), engine, hold="true") for tag in tags}
given(c.cli("trim", "--before", seqs[tags[300]])[0] == 0, "no trim")
given(until(lambda: os.path.getsize(path) > first_bytes + (2 << 20), 40, 0.0002), "the copying didn't begin")
c.stop(victim)
shutil.copy(path, root + "/old")

c.put(tags[0], "close", b"x", release="true", if_last=seqs[tags[0]])
trim()
c.start(victim)
given(until(lambda: os.path.getsize(path) > len(tags) * 60_000, 40), "the copying didn't end")
time.sleep(2)
given(c.files(victim, "held-*") == [path], "the held file has another name now")

c.stop(victim, how=signal.SIGTERM)
if not CONTROL:
    shutil.copy(root + "/old", path)
c.start(victim)
time.sleep(5)
given(c.healthy(), "not healthy")
for _ in range(12):
    if (primary := c.status()["shards"][0]["primary"]) != victim:
        restart(primary)
given(c.status()["shards"][0]["primary"] == victim, f"{victim} never became the primary")

wrong = []
for tag in tags:
    status, page = engine.get(tag=tag)
    if status == 200:
        found = [(r["seq"], r["tag"], base64.b64decode(r["data"])) for r in page["records"]]
        if found != [(seqs[tag], tag, data_of(tag))]:
            wrong.append(f"{tag} reads as {[(seq, home, data[:22]) for seq, home, data in found]}")
check = c.cli("status", "--check")[0]
verdict(
    not wrong, f"{len(wrong)} of {len(tags)} tags are wrong, and `status --check` gives {check}: {wrong[:2]}"
)

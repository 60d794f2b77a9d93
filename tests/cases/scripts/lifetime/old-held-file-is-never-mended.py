"""One storage node of three is killed while it copies held records forward. One tag grows, and the node
starts again and ends the copying. Later its held file is put back as it was at the kill. That is one partly
old disk. Right: the node mends the file from its peers, and the cluster becomes healthy. The control only
cuts the file to that length.
"""

import os
import shutil
import signal
import time

from kit.case import CONTROL, given, scratch, sh, until, verdict
from kit.nodes import nodes_from_up

SIZE = 60_000
sh(f"mount -t tmpfs -o size=1g none {(root := scratch())}")
c = nodes_from_up(root + "/c", "--shards", 1, "--engines", 1, "--set", "retention.ids=0")
victim, engine = "storage0", c.engine()
tags = [f"account/{n:03}" for n in range(400)]


def held_sizes():
    return [os.path.getsize(path) for path in c.files(victim, "held-*")]


def trim():
    given(c.cli("trim", "--before", c.put("other", os.urandom(8).hex(), b"x") + 1)[0] == 0, "no trim")


c.put("first", "open", b"x", engine, hold="true")
trim()
given(until(lambda: sum(held_sizes()) and c.files(victim, "index.manifest"), 40), "no held file")
(path,) = c.files(victim, "held-*")  # A pass's scratch file has such a name too.

seqs = [c.put(tag, "open", bytes(SIZE), engine, hold="true") for tag in tags]
given(c.cli("trim", "--before", seqs[300])[0] == 0, "no trim")
given(until(lambda: os.path.getsize(path) > 2 << 20, 40, 0.0002), "the copying didn't begin")
c.stop(victim)
shutil.copy(path, root + "/old")

c.put(tags[0], "more", bytes(SIZE))
trim()
c.start(victim)
given(until(lambda: os.path.getsize(path) > len(tags) * SIZE, 40), "the copying didn't end")
time.sleep(2)
given(c.files(victim, "held-*") == [path], "the held file has another name now")

c.stop(victim, how=signal.SIGTERM)
if CONTROL:
    os.truncate(path, os.path.getsize(root + "/old"))
else:
    shutil.copy(root + "/old", path)
c.start(victim)
mended = until(lambda: not os.path.exists(path) and c.healthy(0), 45, 0.5)
said = c.cli("status")[1].split("\n")[0]
verdict(
    mended, f"{said} Its held files have {held_sizes()} bytes; /healthz: {c.engine(victim).get('/healthz')}"
)

"""On a shard's primary, the scrub's opening of an old segment hangs, and with it all of that log's upkeep.
`status --check` must fail within 20 s. In the control the file opens, and its reads hang.
"""

import os
import shutil

import metalog
from kit.case import CONTROL, given, needs, scratch, spawn, until, verdict
from kit.nodes import go_without_io_uring, nodes_from_up
from metalog import request

go_without_io_uring()
needs(shutil.which("strace"), "strace")
folder = scratch()
settings = ["storage.recent=8MiB", "storage.segment=8MiB"]
shape = ["--storage", 3, "--shards", 1, "--engines", 1]
c = nodes_from_up(folder, *shape, *(w for s in settings for w in ("--set", s)))
address = c.nodes["engine0"]["address"]
client = metalog.Client(address, timeout=30)
for first in range(0, 1000, 100):
    client.gather(request.append(f"parcel/{i}", bytes(20_000)) for i in range(first, first + 100))

primary = c.status()["shards"][0]["primary"]
segment, trace = c.files(primary, "segment-*")[1], folder + "/trace"
calls = "preadv,pread64" if CONTROL else "openat"
delay = ["-e", f"trace={calls}", "-e", f"inject={calls}:delay_enter=100s"]
paths = ["-P", segment, "-P", os.path.basename(segment)]
spawn("strace", "-f", "-qq", *paths, *delay, "-o", trace, "-p", c.processes[primary].pid)
given(until(lambda: os.path.exists(trace) and os.path.getsize(trace), 60), "the scrub never came")
until(lambda: c.cli("status", "--check")[0], 20, gap=1)
status, out = c.cli("status", "--check")
verdict(status != 0, f"--check gave {status}: {out[-200:]}")

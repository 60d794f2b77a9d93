"""Every read of the storage nodes' files takes 200 ms, and 100 callers read held tags that a trim has passed.
The disks are slow and finish every read, so the shard must keep its primary and pass `status --check`. The
control has no scrub.
"""

import os
import random
import shutil
import threading
import time

import metalog
from kit.case import CONTROL, given, needs, scratch, spawn, until, verdict
from kit.nodes import go_without_io_uring, nodes_from_up
from metalog import request

TAGS, RECORD_BYTES = 3000, 17_000
go_without_io_uring()
needs(shutil.which("strace"), "strace")
settings = ["storage.recent=8MiB", "storage.live=0", *(["storage.scrub_per_second=0"] if CONTROL else [])]
shape = ["--storage", 3, "--shards", 1, "--engines", 1]
c = nodes_from_up(scratch(), *shape, *(w for s in settings for w in ("--set", s)))
address, stores = c.nodes["engine0"]["address"], c.named("storage")
client = metalog.Client(address, timeout=30)
for first in range(0, TAGS, 100):
    client.gather(request.append(f"held/{first + i}", bytes(RECORD_BYTES), hold=True) for i in range(100))
# So much is copied forward only once most of the log is garbage.
for first in range(0, 1500, 100):
    client.gather(request.append(f"gone/{first + i}", bytes(100_000)) for i in range(100))
before = client.tail() + 1
for first in range(0, 600, 100):
    client.gather(request.append(f"kept/{first + i}", bytes(100_000)) for i in range(100))
client.trim(before)


def is_copied():
    return all(sum(map(os.path.getsize, c.files(name, "held-*"))) > TAGS * RECORD_BYTES for name in stores)


given(until(is_copied, 60), "the held records weren't copied")
time.sleep(2)
for name in stores:
    paths = [w for path in c.files(name, "held-*") + c.files(name, "segment-*") for w in ("-P", path)]
    delay = ["-e", "trace=preadv,pread64", "-e", "inject=preadv,pread64:delay_enter=200ms"]
    spawn("strace", "-f", "-qq", *paths, *delay, "-o", "/dev/null", "-p", c.processes[name].pid)
time.sleep(2)
epoch, end, answers, checks = c.status()["shards"][0]["epoch"], time.monotonic() + 25, [], []


def read_held():
    with metalog.Client(address, timeout=60) as reader:
        while time.monotonic() < end:
            answers.append(reader.read(f"held/{random.randrange(TAGS)}"))


for _ in range(100):
    threading.Thread(target=read_held, daemon=True).start()
while time.monotonic() < end:
    checks.append(c.cli("status", "--check")[0])
    time.sleep(0.3)
failovers, failed = c.status()["shards"][0]["epoch"] - epoch, len(checks) - checks.count(0)
given(len(answers) > 200, f"only {len(answers)} reads were answered")
verdict(
    failovers < 3 and 4 * failed < len(checks),
    f"{failovers} failovers, {failed} of {len(checks)} checks failed, and {len(answers)} reads were answered",
)

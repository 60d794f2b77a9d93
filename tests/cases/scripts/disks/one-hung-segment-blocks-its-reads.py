"""A shard has three replicas. On its primary, reads of one segment hang, while other callers read old tags
from other segments. Two replicas are sound, so a read of a tag in that segment must be answered within 15 s.
In the control nobody else reads.
"""

import shutil
import threading
import time

import metalog
from kit.case import CONTROL, needs, scratch, spawn, verdict
from kit.nodes import go_without_io_uring, nodes_from_up
from metalog import request

go_without_io_uring()
needs(shutil.which("strace"), "strace")
folder = scratch()
settings = ["storage.recent=8MiB", "storage.segment=8MiB", "storage.live=0", "storage.scrub_per_second=0"]
shape = ["--storage", 3, "--shards", 1, "--engines", 1]
c = nodes_from_up(folder, *shape, *(w for s in settings for w in ("--set", s)))
address = c.nodes["engine0"]["address"]
client = metalog.Client(address, timeout=30)
for first in range(0, 3000, 100):
    client.gather(request.append(f"parcel/{i}", bytes(20_000)) for i in range(first, first + 100))
time.sleep(1)

primary = c.status()["shards"][0]["primary"]
segment = c.files(primary, "segment-*")[0]
delay = ["-e", "trace=preadv,pread64", "-e", "inject=preadv,pread64:delay_enter=100s"]
spawn("strace", "-f", "-qq", "-P", segment, *delay, "-o", folder + "/trace", "-p", c.processes[primary].pid)
time.sleep(2)
others, ended = [], threading.Event()


def read_others():
    while not CONTROL and not ended.wait(0.1):
        others.append(client.read(f"parcel/{1000 + 3 * len(others)}"))


threading.Thread(target=read_others, daemon=True).start()
began = time.monotonic()
try:
    answer = len(metalog.Client(address, timeout=15).read("parcel/10").records)
except metalog.MetalogError as error:
    answer = error
took, check = time.monotonic() - began, c.cli("status", "--check")[0]
ended.set()
verdict(
    answer == 1,
    f"after {took:.1f} s the read gave: {answer}. {len(others)} others succeeded, and --check gave {check}",
)

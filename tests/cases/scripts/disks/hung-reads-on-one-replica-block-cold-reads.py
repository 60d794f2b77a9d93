"""A shard has three replicas. On its primary alone, reads of the log's segments hang, while appends go on.
Two replicas are sound, so a read of an old tag and a scan must each be answered within 10 s. In
the control the primary's whole process is paused instead.
"""

import shutil
import signal
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import metalog
from kit.case import CONTROL, finish, needs, scratch, spawn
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
client.gather(request.append(f"parcel/{i % 1000}", bytes(20_000)) for i in range(3000))
time.sleep(1)

primary = c.status()["shards"][0]["primary"]
if CONTROL:
    c.send(signal.SIGSTOP, primary)
else:
    segments = [w for path in c.files(primary, "segment-*") for w in ("-P", path)]
    delay = ["-e", "trace=preadv,pread64", "-e", "inject=preadv,pread64:delay_enter=100s"]
    spawn("strace", "-f", "-qq", *segments, *delay, "-o", folder + "/trace", "-p", c.processes[primary].pid)
time.sleep(2)
appended, ended = [], threading.Event()


def write():
    while not ended.wait(0.1):
        appended.append(client.append("new", "x").seq)


def timed(name, call):
    began = time.monotonic()
    try:
        call(metalog.Client(address, timeout=15))
    except metalog.MetalogError as error:
        return name, False, f"after {time.monotonic() - began:.0f} s: {error}"
    return name, time.monotonic() - began < 10, f"it took {time.monotonic() - began:.1f} s"


calls = {
    "read": lambda log: log.read("parcel/100"),
    "scan": lambda log: log.read(after=500, limit=10),
}
with ThreadPoolExecutor() as pool:
    pool.submit(write)
    try:
        findings = list(pool.map(timed, calls, calls.values()))
    finally:
        ended.set()
print(f"{len(appended)} appends meanwhile. The primary was {primary}.")
print(f"It is {c.status()['shards'][0]['primary']}.")
print(f"`status --check` exits with {c.cli('status', '--check')[0]}")
finish(findings)

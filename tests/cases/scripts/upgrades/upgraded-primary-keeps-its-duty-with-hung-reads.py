"""A cluster of a4a6fed with three replicas is started by this build. On the primary alone, reads of the log's
segments then hang. A caller repeats an old append, and then appends a new record to another old tag. Right:
each is answered within 15 s, since the two other replicas are sound. The control founds the cluster with this
build, and `--stay` never upgrades it. METALOG_OLD_BINARY names the program of a4a6fed.
"""

import glob
import shutil
import sys
import time

import metalog
from kit.case import BIN, CONTROL, given, needs, old_binary, option, scratch, spawn, verdict
from kit.hosts import Local, nodes_of
from kit.nodes import go_without_io_uring
from metalog import request

go_without_io_uring()
old = old_binary("a4a6fed")
needs(shutil.which("strace"), "strace")
root = scratch()
shape = ["--engines", 1, "--shards", 1, "--storage", 3, "--storage-loops", 1]
settings = [
    "storage.recent=8MiB",
    "storage.segment=8MiB",
    "storage.live=0",
    "storage.cache=8MiB",
    "storage.scrub_per_second=0",
]
c = Local(root + "/c", *shape, *(w for s in settings for w in ("--set", s)), binary=BIN if CONTROL else old)
client = metalog.Client([n["address"] for n in nodes_of(c.file) if n["role"] == "engine"], timeout=15)
data = bytes(20_000)
client.gather(request.append(f"parcel/{i}", data, id="first") for i in range(2000))
c.must("down")
c.bin = old if "--stay" in sys.argv else BIN
c.must("up")
client.gather(request.append("filler", data) for _ in range(1000))
time.sleep(2)

primary = c.status()["shards"][0]["primary"]
segments = [w for path in glob.glob(f"{c.dir}/{primary}/loop-0/segment-*") for w in ("-P", path)]
fault = option("--fault", "delay_enter=60s")
tracing = ["-e", "trace=preadv,pread64", "-e", f"inject=preadv,pread64:{fault}", "-o", root + "/trace"]
spawn("strace", "-f", "-qq", *segments, *tracing, "-p", c.node(primary)["pid"])
time.sleep(2)
given(c.status()["shards"][0]["primary"] == primary, "the primary moved before the appends")


def timed(tag, request_id):
    began = time.monotonic()
    try:
        client.append(tag, data, id=request_id)
    except metalog.MetalogError as error:
        return error.code
    return round(time.monotonic() - began, 1)


took = [timed("parcel/100", "first"), timed("parcel/200", "second")]
verdict(
    all(isinstance(it, float) for it in took),
    f"the repeat's and the new record's seconds or errors: {took}; the primary was {primary} and is "
    f"{c.status()['shards'][0]['primary']}; `status --check` exits with {c.run('status', '--check')[0]}",
)

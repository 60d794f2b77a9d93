"""Writes to one storage node's file `witnessed-0` fail with EIO, and so does making it anew. Its log is
sound, and the cluster serves. The operator follows docs/operations.md: `status --check` passes, `status`
calls another storage node safe to stop, and it is stopped with SIGTERM. Right: appends go on, or `status` had
warned. --control: no write fails.
"""

import signal
import time

from kit.case import CONTROL, given, until, verdict
from kit.core_log import cluster
from kit.nodes import go_without_io_uring
from kit.shard_probes import probe
from kit.strace import tampering

go_without_io_uring()
c, client = cluster("storage.segment=4MiB")
client.append("t", b"x")
c.stop("storage0", how=signal.SIGTERM)
file = f"{c.dir}/storage0/loop-0/witnessed-0"
fault = tampering("pwritev2,pwrite64", "error=EIO", file, file + ".new")
c.start("storage0", under=() if CONTROL else fault)
time.sleep(5)
given(probe(c, "t", 2)[0] > 0, "it took no appends beside the failing file")
print(c.engine("storage0").get("/healthz"))


def is_called_safe():
    node = next(it for it in c.status()["nodes"] if it["name"] == "storage1")
    return node["safe_to_stop"]


if not until(is_called_safe, 10):
    status, said = c.cli("status", "--check")
    verdict(status != 0 and "storage0" in said.splitlines()[0], said.splitlines()[0])
check = c.cli("status", "--check")
c.stop("storage1", how=signal.SIGTERM)
time.sleep(2)
appends, reads, failure = probe(c, "t", 15)
verdict(
    appends > 0,
    f"`status --check` exited with {check[0]} and said {check[1].splitlines()[:1]}, and storage1 was safe to "
    f"stop. Without it, {appends} appends and {reads} reads succeeded in 15 s. Last failure: {failure}",
)

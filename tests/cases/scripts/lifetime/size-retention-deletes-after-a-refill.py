"""A log of 64 shards with `retention.size=64MiB` takes steady appends of one size, so each trim leaves
about the same number of records. One of three storage nodes loses its disk, and refills from its peers. No
member changes. While the appends go on, the retention must keep about as many records as before: the case
allows 10% fewer than the least that it saw before. With --control the node restarts with its disk.
"""

import glob
import os
import shutil
import subprocess
import sys
import time

import metalog
import metalog.request
from kit.case import BIN, CONTROL, given
from kit.local import Cluster, Engine

SIZE, RECORD, STEP = 64 << 20, 4000, 100


def least_kept(log, engine, sizes):
    """Appends so many times the size, and gives the fewest records that the log had meanwhile, once it was
    trimmed.
    """
    counts = []
    for _ in range(int(sizes * SIZE / RECORD / STEP)):
        done = log.gather(
            metalog.request.append(f"t/{os.urandom(4).hex()}", bytes(RECORD)) for _ in range(STEP)
        )
        given(not any(isinstance(x, Exception) for x in done), "an append failed")
        time.sleep(0.03)
        status, answer = engine.get(limit=1)
        if status == 410:
            counts.append(max(x.seq for x in done) + 1 - answer["trimmed_before"])
    given(counts, "the retention trimmed nothing")
    return min(counts)


with Cluster(shards=64, set=f"retention.size={SIZE}") as c:
    engine, node = Engine(c.urls()[0], timeout=15), c.nodes("storage")[0]
    with metalog.Client(c.nodes("engine")[0]["address"], timeout=30) as log:
        before = least_kept(log, engine, 2)
        c.kill(node)
        if not CONTROL:
            folders = [
                path
                for path in glob.glob(f"{c.dir}/**/{node['name']}", recursive=True)
                if os.path.isdir(path)
            ]
            given(len(folders) == 1, f"the node's folder isn't clear: {folders}")
            shutil.rmtree(folders[0])
        start = subprocess.Popen([BIN, "up", "--dir", c.dir], stdout=subprocess.DEVNULL)
        after = least_kept(log, engine, 1.5)
        given(start.wait() == 0, "the node didn't come back")
    print(
        f"the log kept at least {before} records ({before * RECORD >> 20} MiB of data) before, and as few "
        f"as {after} ({after * RECORD >> 20} MiB, "
        f"{100 * after // before}%) after {node['name']} came back, with retention.size={SIZE >> 20}MiB"
    )
    sys.exit(after < 0.9 * before)

"""A node with an empty folder refills, and catches up under any load that it can carry. A shard has 300 MB
of held records, a short retention and a steady load. One replica loses its disk and is slow (it runs for 12
ms in 100). It must become whole, and not throw its copy away again and again. The control is the same,
slowness included, but nothing is held.
"""

import os
import shutil
import signal
import subprocess
import time
from pathlib import Path

from kit.callers import Prober
from kit.case import BIN, CONTROL, given, verdict
from kit.local import Cluster, client_of
from metalog import Entry

MB = 300


def case():
    with (
        Cluster(shards=1, set=["retention.age=2s", "storage.segment=8MiB"]) as c,
        client_of(c) as log,
        client_of(c) as other,
    ):
        for n in range(MB):
            log.append_batch(
                f"account/{n}", [Entry(bytes(10_000), f"{i}") for i in range(100)], hold=not CONTROL
            )
        # So much is copied forward only once most of the log is garbage.
        for _ in range(3 * MB // 2):
            log.append_batch("filler", [Entry(bytes(10_000)) for _ in range(100)])
        load = Prober(
            lambda: other.append_batch("visits", [Entry(bytes(1000)) for _ in range(200)]), gap=0.02
        )
        deadline = time.monotonic() + 40
        while (status := c.status())["trimmed_before"] < 250 * MB or (
            not CONTROL and status["held_bytes"] < MB * 1e6
        ):
            given(
                time.monotonic() < deadline,
                f"the held records weren't copied forward: {status['held_bytes']}",
            )
            time.sleep(0.5)
        time.sleep(3)
        shard = status["shards"][0]
        name = next(name for name in shard["replicas"] if name != shard["primary"])
        node = next(n for n in status["nodes"] if n["name"] == name)
        c.kill(node)
        shutil.rmtree(node["dir"])
        output = Path(c.dir, "empty.log")
        with output.open("w") as errors:
            process = subprocess.Popen(
                [BIN, "node", "--config", os.path.join(c.dir, "cluster.toml"), "--name", name],
                stderr=errors,
            )

        def slow_down():
            process.send_signal(signal.SIGSTOP)
            time.sleep(0.088)
            process.send_signal(signal.SIGCONT)

        slowness = Prober(slow_down, gap=0.012)
        try:
            began, tail, whole = time.monotonic(), log.tail(), False
            while not whole and time.monotonic() - began < 60:
                time.sleep(0.5)
                whole = time.monotonic() - began > 3 and not c.status()["shards"][0]["under_replicated"]
            took, appended = time.monotonic() - began, log.tail() - tail
        finally:
            slowness.stop(), load.stop(), process.kill(), process.wait()
        starts = output.read_text().count("starts again at offset")
        return whole, (
            f"the empty replica {'was whole' if whole else 'was still not whole'} after {took:.0f} s at "
            f"{appended / took:.0f} "
            f"appends a second, and began its copy {starts} times"
        )


verdict(*case())

"""After a trim, appends resume by themselves. Three storage nodes, each on a tmpfs of 48 MiB, are filled
until `disk_full`, with a quarter of the records held. They are restarted one at a time, and the whole log
is trimmed. Right: the logs shrink by half, and an append succeeds, within 50 s. --control: no restart.
"""

import os
import signal
import subprocess
import time

from kit.case import CONTROL, MIB, given, until, verdict
from kit.disks import Disks

with Disks(shards=4) as c:
    try:
        c.stop(*c.stores, how=signal.SIGKILL)
        for name in c.stores:
            given(
                subprocess.run(
                    ["mount", "-t", "tmpfs", "-o", "size=48m", "small", f"{c.dir}/{name}"]
                ).returncode
                == 0,
                "no tmpfs",
            )
        c.run("up")
        c.settle()
        engine = c.engine()
        for i in range(1000):
            status, reply = engine.append(
                f"t/{i % 16}", f"r{i}", os.urandom(100_000), hold="true" if i < 16 and i % 4 == 0 else None
            )
            if status != 201:
                break
        given(status == 507, f"no disk_full: {status} {reply}")
        for name in [] if CONTROL else c.stores:
            c.stop(name)
            c.start(name)
            time.sleep(1.5)
        c.run("trim", "--before", engine.get("/v1/tail")[1]["seq"] + 1)

        def sizes():
            return [round(c.metric(name, "log_stored_bytes") / MIB) for name in c.stores]

        freed = until(lambda: max(sizes()) < 20, 50, 1)
        resumed = until(lambda: c.engine(3).append("new", "n", b"x" * 1000)[0] in (200, 201), gap=1)
        said = [line.split(": ", 1)[1] for line in c.log(c.stores[0]).splitlines() if "no room" in line][:1]
        verdict(
            freed and resumed,
            f"after a trim of everything the logs take {sizes()} MiB, and appends "
            f"{'work' if resumed else f'still fail after 50 s; {said}'}",
        )
    finally:
        for name in c.stores:
            subprocess.run(["umount", "-l", f"{c.dir}/{name}"], capture_output=True)

"""A backup over a link of 40 Mbit/s must fetch about what it stores; less than twice passes. The nodes talk
through Unix sockets, so only the backup uses the shaped loopback. The control doesn't shape it.
"""

import os
import time
from pathlib import Path

from kit.case import BIN, CONTROL, given, must_run, run, scratch, verdict
from kit.hosts import Local, append

root = scratch()
c = Local(root + "/c", "--engines", 1)
given(len(append(c.url(), "r", 600, size=50_000, seconds=40)) == 600, "appends failed")
config = root + "/c/backup.toml"
Path(config).write_text(
    Path(c.file).read_text().replace('# local_transport = "unix"', 'local_transport = "tcp"')
)
if not CONTROL:
    must_run("ip", "link", "set", "lo", "mtu", 1500)
    must_run(
        "tc", "qdisc", "add", "dev", "lo", "root", "tbf", "rate", "40mbit", "burst", "64kb", "latency", "50ms"
    )


def carried():
    return int(
        next(line for line in Path("/proc/net/dev").read_text().splitlines() if "lo:" in line).split()[1]
    )


before, began = carried(), time.time()
status, out = run(BIN, "backup", root + "/backup", "--config", config, timeout=90)
fetched = carried() - before
stored = sum(os.path.getsize(f"{d}/{f}") for d, _, files in os.walk(root + "/backup") for f in files)
given(fetched > stored / 2, f"the backup didn't use TCP: {out}")
verdict(
    status == 0 and fetched < 2 * stored,
    f"backup exited with {status} after {time.time() - began:.0f} s; it fetched {fetched >> 20} MiB and "
    f"stored {stored >> 20} MiB",
)

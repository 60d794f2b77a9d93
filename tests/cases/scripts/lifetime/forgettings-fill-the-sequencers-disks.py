"""A log with many shards is trimmed with `forget` in many small steps while it grows, as by a frequent job
that keeps a long history. docs/sizing.md gives a sequencer 17 MiB of disk, and each has 40 MiB here. Right:
the cluster goes on serving. The control makes the same trims without `forget`.
"""

import os
import tempfile

import metalog
from kit.case import CONTROL, MIB, given, option, scratch, sh, until, verdict
from kit.nodes import nodes_from_up

SHARDS, TRIMS = option("--shards", 4096), option("--trims", 1200)
# These only save time.
SETTINGS = ("--set", "retention.ids=0", "--set", "sequencer.snapshot_every=500")

sh(f"mount -t tmpfs -o size=1g none {tempfile.gettempdir()}")
shape = ("--engines", 1, "--storage", 1, "--f", 0, "--shards", SHARDS)
c = nodes_from_up(scratch() + "/c", *shape, *SETTINGS, start=False)
for name in c.named("sequencer"):
    path = f"{c.dir}/{name}"
    sh(
        f"mv {path} {path}.old && mkdir {path} && mount -t tmpfs -o size=40m none {path} && cp -a "
        f"{path}.old/. {path}"
    )
c.start()
given(c.healthy(60), "the cluster didn't start")

client = metalog.Client(c.nodes["engine0"]["address"], timeout=20)
client.gather([metalog.request.append("old", b"x") for _ in range(TRIMS + 10)])
try:
    for trims in range(TRIMS):
        client.append("new", b"x")
        client.trim(trims + 2, forget=not CONTROL)
except metalog.MetalogError as error:
    print(f"trim {trims}: {error}")

serves = until(lambda: c.engine().append("new", "last", b"x", timeout=2)[0] in (200, 201), 20)
sizes = [os.path.getsize(path) // MIB for path in c.files("sequencer0", "metalog-?")]
errors = [line[25:] for line in c.log("sequencer0").split("\n") if " error " in line]
verdict(
    serves, f"after {trims} trims, appends work: {serves}; a sequencer's files have {sizes} MiB {errors[-1:]}"
)

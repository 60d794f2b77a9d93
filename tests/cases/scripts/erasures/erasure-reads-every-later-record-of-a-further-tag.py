"""An erasure with `upto` works however many later records have the tag only as a further tag, since it
doesn't touch those. Here the tag has one record of its own, and then three million such. The erasure gets
the default timeout. --control: it has no `upto`.
"""

import time

from kit.case import CONTROL, given, option, scratch, verdict
from kit.nodes import nodes_from_up
from metalog import Client, Entry

c = nodes_from_up(scratch(), "--shards", 1, "--engines", 1, "--set", "storage.segment=8MiB")
log = Client([c.nodes["engine0"]["address"]], timeout=60)
own = log.append("user/1", "secret").seq
entries = [Entry(bytes(option("--bytes", 60)), str(number), ["user/1"]) for number in range(1000)]
for batch in range(option("--batches", 3000)):
    log.append_batch(f"order/{batch}", entries)
c.stop(*c.named("storage"))
c.start(*c.named("storage"))
given(c.healthy(60), "the storage nodes didn't come back")
began = time.monotonic()
status, said = c.cli("erase", "user/1", *([] if CONTROL else ["--upto", own]))
verdict(status == 0, f"after {time.monotonic() - began:.1f} s, the erasure said: {said or 'done'}")

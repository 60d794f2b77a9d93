"""On four cores, storage nodes with little memory for their logs carry 50,000 steps a second.
A flood of 10 s starts 300,000 functions. Right: half a minute later, a scan gets its pages
again. The control has no flood.
"""

import os
import time

import metalog
from kit.callers import Background
from kit.case import CONTROL, scratch, verdict
from kit.hosts import Local, nodes_of
from kit.secured import refused

os.sched_setaffinity(0, sorted(os.sched_getaffinity(0))[:4])
c = Local(scratch() + "/c", "--cores", 4, "--set", "storage.cache=1MiB", "--set", "storage.recent=16MiB")
flood = [] if CONTROL else ["--burst-rate", 1_700_000, "--burst-at", 4, "--burst-seconds", 10]
flags = ["--threads", 1, "--trim", 0, "--rate", 50_000, "--max-functions", 300_000, "--seconds", 58, *flood]
load = Background(lambda: c.run("bench", "--timeout", 70, *flags, timeout=200))
time.sleep(45)
with metalog.Client([n["address"] for n in nodes_of(c.file) if n["role"] == "engine"], timeout=2) as client:
    errors = [refused(lambda page=page: client.read(after=page * 2000, limit=2000)) for page in range(5)]
load.join()
verdict(not any(errors), f"five pages of old records ended with {errors}")

"""On four cores, a cluster of 200 shards carries half its peak of work with holds and trims. For 15 s it gets
three times the peak. Right: within a minute it has caught up, and appends take under 2 s again. The control
has no flood.
"""

import json
import os

from kit.case import CONTROL, scratch, verdict
from kit.hosts import Local

os.sched_setaffinity(0, sorted(os.sched_getaffinity(0))[:4])
c = Local(scratch() + "/c", "--cores", 4, "--shards", 200)


def bench(*flags):
    said = c.run("bench", "--json", "--hold", "--trim", 2, "--threads", 1, *flags, timeout=300)[1]
    return json.JSONDecoder().raw_decode(said[said.index("{") :])[0]


peak = bench("--functions", 4000, "--warmup", 3, "--seconds", 4)["steps_per_s"]
flood = [] if CONTROL else ["--burst-rate", 3 * peak, "--burst-at", 4, "--burst-seconds", 15]
result = bench("--rate", peak / 2, "--warmup", 10, "--seconds", 85, "--window", 1, "--timeout", 100, *flood)
late_ms = sorted(window["append_ms"]["p99"] for window in result["windows"][-7:])[3]
verdict(
    late_ms < 2000, f"a minute after the flood, the appends' p99 is {late_ms:.0f} ms; the peak is {peak:.0f}"
)

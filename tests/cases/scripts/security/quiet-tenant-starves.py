"""A tenant offers 5% of the peak through one engine, while another floods the other two with links.
`--shared` floods all three. Right: the quiet one gets 90% of its load, and its median append is no
slower than the flood's.
"""

import sys
import time

from kit.case import verdict
from kit.strain import Strained

c = Strained({"retention.age": "15s"})
loud, quiet = (c.token("--all", "--tenant", name) for name in ("loud", "quiet"))
rate = 0.05 * c.peak("--retention 15")
steady = f"--rate {rate} --simple --several-tags 0 --threads 1 --max-functions 20000 --warmup 3"
calm = c.bench(f"{steady} --seconds 3", quiet, c.engines[:1])["append_ms"]
flags = "--functions 60000 --several-tags 1 --threads 2 --retention 15 --warmup 0 --seconds 15"
flood = c.start_bench(flags, loud, c.engines if "--shared" in sys.argv else c.engines[1:])
time.sleep(1)
beside, flooded = c.bench(f"{steady} --seconds 10", quiet, c.engines[:1]), flood()
own, theirs, share = beside["append_ms"], flooded["spanning_append_ms"]["p50"], beside["steps_per_s"] / rate
verdict(
    share >= 0.9 and own["p50"] <= theirs,
    f"it got {share:.0%} of its load. Its appends' median and p99 were {own['p50']} and {own['p99']} ms, "
    f"and in calm {calm['p50']} and {calm['p99']}. "
    f"The flood got {flooded['steps_per_s']:.0f} steps/s, at {theirs} ms",
)

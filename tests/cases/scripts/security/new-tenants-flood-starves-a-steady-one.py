"""A tenant has long offered 40% of the peak, and twelve new tenants together offer three times the peak for
12 s. The servers have one core. Right: nine of its steps in ten end within a second, since a steady tenant
"keeps its rate when another begins to flood" (docs/protocol/traffic.md). The control has no flood.
"""

import time

from kit.case import CONTROL, verdict
from kit.strain import Strained, series

c = Strained({"retention.age": "15s"}, server_cores=1)
peak = c.peak("--retention 15 --hold", warmup=2, seconds=3)


def start(number, flags):
    token = c.token("--read", "*", "--append", "*", "--tenant", f"tenant{number}")
    return c.start_bench(f"{flags} --hold --retention 15 --warmup 0 --threads 1 --seed {number + 2}", token)


steady = start(0, f"--rate {0.4 * peak} --seconds 22 --window 1")
time.sleep(10)
burst = f"--rate 1 --burst-rate {1 if CONTROL else peak / 4} --burst-seconds 12 --seconds 12 --timeout 3"
for flood in [start(number, burst) for number in range(1, 13)]:
    flood()
p90 = series(steady(), "step_ms", "p90")[12:22]
verdict(
    max(p90) <= 1000, f"the steady tenant's p90 in each second was {p90} ms, at 40% of {peak:.0f} steps/s"
)

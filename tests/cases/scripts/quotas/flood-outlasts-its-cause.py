"""70 clients with the default timeout offer 70% of the peak, three times the peak for 30 s, and 70% again.
The servers have one core. Right: in the flood 80% of the peak ends, and from 5 s after it nine steps in
ten end within a second. No shard fails over. The control has no flood.
"""

from statistics import mean

from kit.case import CONTROL, finish
from kit.strain import Strained, rates, series

c = Strained({"retention.age": "40s"}, server_cores=1)
# A young cluster has no index to merge yet, and does more than it can keep up.
peak = c.peak("--retention 40 --connections 70", warmup=20, seconds=10)
burst = f"--burst-rate {(0.9 if CONTROL else 3) * peak} --burst-at 5 --burst-seconds 30"
flags = f"--rate {0.7 * peak} {burst} --seconds 60 --window 1 --retention 40"
report = c.bench(f"{flags} --connections 70 --max-functions {int(30 * peak)} --threads {len(c.load_cores)}")
print("steps:", *rates(report))
print("median step, ms:", *series(report, "step_ms", "p50"))
print("p99, ms:", *series(report, "step_ms", "p99"))


def surely_timely(steps):
    return steps["count"] * max((n for n in (50, 90, 99) if steps[f"p{n}"] <= 1000), default=0) / 100


timely = mean(surely_timely(window["step_ms"]) for window in report["windows"][40:]) / (0.7 * peak)
goodput = mean(rates(report)[6:35]) / peak
failovers = sum(node.log().count("fails over") for node in c.nodes)
finish(
    [
        ("the flood", goodput >= 0.8, f"{goodput:.0%} of the peak of {peak:.0f} ended"),
        ("the primaries", failovers == 0, f"{failovers} failovers"),
        ("afterwards", timely >= 0.9, f"at least {timely:.0%} of the steps ended within a second"),
    ]
)

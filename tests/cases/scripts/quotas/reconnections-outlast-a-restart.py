"""5,000 TLS clients offer 70% of their peak, and all engines are killed and started again.
The servers have two cores. Right: from 5 s after the engines' return, the steps end at the offered rate.
"""

import time
from pathlib import Path

from kit.case import option, verdict
from kit.strain import Strained, rates, series

c = Strained({"retention.age": "40s"}, server_cores=2)
ca = Path(c.dir, "ca.pem")
ca.write_text(c.cli("ca", "--secret-file", c.secret_file))
crowd = f"--connections {option('--clients', 5000)} --ca {ca} --threads 4 --retention 40"
rate = 0.7 * c.bench(f"{crowd} --functions 6000 --warmup 10 --seconds 4", scheme="tls://")["steps_per_s"]
start = time.time() + 10
flags = (
    f"--rate {rate} --max-functions {int(10 * rate)} --warmup 0 --seconds 35 --window 1 --start-at {start}"
)
load = c.start_bench(f"{crowd} {flags}", scheme="tls://")
time.sleep(start + 14 - time.time())
for engine in c.engines:
    engine.stop()
time.sleep(1)
c.on_server_cores(lambda: [engine.start() for engine in c.engines])
report = load()
print("steps:", *(ended := rates(report)))
print("median step, ms:", *series(report, "step_ms", "p50"))
verdict(
    min(ended[20:35]) >= 0.9 * rate, f"from 5 s on, at least {min(ended[20:35])} of {rate:.0f} steps/s ended"
)

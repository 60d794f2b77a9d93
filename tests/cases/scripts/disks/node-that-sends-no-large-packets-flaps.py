"""One storage node of three can send no large packets, as with a wrong MTU. The other two are sound, and one
client appends records of 4 KiB to 32 tags and reads them back. Right: from 5 s after the fault, no step takes
over a second, and `status` doesn't call the cluster healthy. The control drops all of that node's packets.
"""

import time

from kit.case import CONTROL, finish, option, sh
from kit.network import Net

with Net(routed=True, engines=1) as c:
    log = c.client("engine0", timeout=10)
    largest = 10 if CONTROL else 1400
    sh(
        f"nsenter -t {c.holders['storage0'].pid} -n "
        f"tc qdisc add dev eth0 root tbf rate 100mbit burst {largest} limit 1000000"
    )
    began, steps, healthy, looks, look_at = time.monotonic(), [], 0, 0, 5
    while (at := time.monotonic() - began) < option("--seconds", 30):
        tag, data = f"t/{len(steps) % 32}", b"%4096d" % len(steps)
        log.append(tag, data)
        assert bytes(log.latest(tag).data) == data
        steps.append((at, time.monotonic() - began - at))
        if at > look_at:
            looks, look_at = looks + 1, at + 1
            healthy += c.cli("status", "--check").returncode == 0
        time.sleep(0.01)
    later = [took for at, took in steps if at > 5]
    failovers = [line for n in c.of("sequencer") for line in c.log(n).splitlines() if "fails over" in line]
    print(*failovers[-3:], sep="\n")
    slow = [took for took in later if took > 0.25]
    finish(
        [
            (
                "the steps",
                max(later) < 1,
                f"{len(slow)} took {sum(slow):.1f} s in all, with {len(failovers)} failovers",
            ),
            ("the status", healthy == 0, f"it was healthy in {healthy} of {looks} looks"),
        ]
    )

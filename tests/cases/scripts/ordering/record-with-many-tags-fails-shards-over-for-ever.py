"""The storage nodes have links of 100 Mbit/s, and the cluster is idle. One record of 1 MiB with 31 further
tags is appended, which is within docs/limits.md. Its copies take about 35 MiB, or a few seconds. Right: it is
stored, since "the cluster keeps working while no more than f replicas of each shard" have a fault
(docs/promises.md), and none has. --control: it has one further tag.
"""

import time

from kit.case import CONTROL, MIB, option, sh, verdict
from kit.lifetime import attempt
from kit.network import Net

WORDS = [f"word/{number}" for number in range(1 if CONTROL else 31)]


def epochs():
    return sum(shard["epoch"] for shard in net.status()["shards"])


with Net(engines=1, routed=True) as net:
    log = net.client("engine0", timeout=40)
    for name in net.of("storage"):
        sh(
            f"nsenter -t {net.holders[name].pid} -n tc qdisc add dev eth0 root tbf "
            f"rate {option('--rate', '100mbit')} burst 128kb latency 50ms"
        )
    began, before = time.monotonic(), epochs()
    answer = attempt(lambda: log.append("document/1", bytes(MIB), also=WORDS) and "appended")
    took = time.monotonic() - began
    verdict(answer == "appended", f"it got {answer} after {took:.1f} s and {epochs() - before} failovers")

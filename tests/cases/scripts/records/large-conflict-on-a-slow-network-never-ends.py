"""The storage nodes have links of 50 Mbit/s. A document of 1 MiB with 31 further tags has been stored with
`if_last=0`. The log is trimmed, and the window passes. Another such document is offered under the same tag.
Right: it gets `conflict` (docs/promises.md), since no node has a fault. It doesn't keep a link full until its
timeout. --control: the log isn't trimmed.
"""

import time

from kit.case import CONTROL, MIB, given, option, sh, verdict
from kit.lifetime import attempt, trim_all
from kit.network import Net

WORDS = [f"word/{number}" for number in range(31)]


def offer():
    return attempt(lambda: log.append("document/1", bytes(MIB), also=WORDS, if_last=0) and "appended")


def sent_mib():
    lines = [sh(f"ip -s link show v{net.number[name]}").splitlines()[3] for name in net.of("storage")]
    return sum(int(line.split()[0]) for line in lines) // MIB


with Net(engines=1, routed=True, settings='[retention]\nids = "1s"') as net:
    log = net.client("engine0", timeout=30)
    given(offer() == "appended", "the document wasn't stored")
    if not CONTROL:
        trim_all(log)
    net.fill("engine0", 60)
    time.sleep(20)
    given(offer() == "conflict", "it is no conflict on a fast network")
    for name in net.of("storage"):
        sh(
            f"nsenter -t {net.holders[name].pid} -n tc qdisc add dev eth0 root tbf "
            f"rate {option('--rate', '50mbit')} burst 128kb latency 50ms"
        )
    began, before = time.monotonic(), sent_mib()
    answer, took = offer(), time.monotonic() - began
    verdict(answer == "conflict", f"it got {answer} after {took:.1f} s and {sent_mib() - before} MiB")

"""The manual: "an outage ... deletes nothing". A firewall rule drops what is sent to the storage nodes'
ports, so no append and no read of any tag succeeds. It is lifted after longer than `retention.age`, and the
records must still be there. The control has the same outage, but drops what is sent to the sequencers'
ports too. It runs in a network namespace of its own.
"""

import subprocess
import time

import metalog
from kit.callers import ids_of, send_all
from kit.case import CONTROL, Stopwatch, given, verdict
from kit.local import Cluster, client_of
from metalog import request

AGE = 8


def ip(words):
    done = subprocess.run(["ip", *words.split()], capture_output=True, text=True)
    given(done.returncode == 0, f"ip {words}: {done.stderr}")


def case():
    for words in ["link set lo up", "rule add pref 100 lookup local", "rule del pref 0"]:
        ip(words)
    with Cluster(set=[f"retention.age={AGE}s", "cluster.local_transport=tcp"]) as c, client_of(c) as log:
        tags = [f"shipment/{n}" for n in range(64)]
        ports = [
            n["address"].split(":")[1]
            for n in c.nodes()
            if n["role"] in ("storage", "sequencer" if CONTROL else "")
        ]
        age = Stopwatch()
        send_all(log, (request.append(tag, b"reserved", id="reserve") for tag in tags))
        for port in ports:
            ip(f"rule add pref 10 ipproto tcp dport {port} blackhole")
        age.pause()
        began, served = time.monotonic(), 0
        while time.monotonic() - began < AGE + 4:
            calls = [request.read(tag, timeout=1) for tag in tags] + [
                request.append(tag + "/probe", b"", timeout=1) for tag in tags
            ]
            served += sum(not isinstance(r, Exception) for r in log.gather(calls))
        age.resume()
        for _ in ports:
            ip("rule del pref 10")
        given(served == 0, f"{served} calls succeeded in the outage")
        for _ in range(4):
            if (seen := ids_of(log, tags[0])) != "unavailable":
                break
        given(seen != "unavailable", "the cluster didn't come back")
        lost = sum(isinstance(r, metalog.Trimmed) for r in log.gather(request.read(tag) for tag in tags))
        age.given_under(AGE / 2)
        return (
            not lost,
            f"no read or append succeeded for {AGE + 4} s, and afterwards {lost} of {len(tags)} tags are "
            f"trimmed",
        )


verdict(*case())

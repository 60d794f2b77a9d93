"""While a shard's node is paused, one tenant queues 50 appends on each of 100 connections, and another 200 on
one. Right: the two take turns when it resumes, so the second's last record isn't behind most of the first's.
In the control the first tenant has one connection too.
"""

import signal
import time

import metalog
from kit.callers import Background, send_all
from kit.case import CONTROL, given, until, verdict
from kit.secured import SecuredCluster

CROWD, FEW = 5000, 200
connections = 1 if CONTROL else 100


def start(client, tag, count):
    return Background(lambda: send_all(client, [metalog.request.append(tag, "x") for _ in range(count)]))


with SecuredCluster(shards=1) as c:
    token = c.tenant("a/")
    crowd = [c.client(token, timeout=60) for _ in range(connections)]
    other = c.client(c.tenant("b/"), timeout=60)
    for client in crowd:
        client.append("a/1", "x")
    first = other.append("b/1", "x").seq
    c.storage[0].process.send_signal(signal.SIGSTOP)
    calls = [start(client, "a/1", CROWD // connections) for client in crowd]
    given(until(lambda: c.engine.metric("engine_backlog") > 3000), "the appends don't wait")
    calls.append(start(other, "b/1", FEW))
    time.sleep(0.5)
    c.storage[0].process.send_signal(signal.SIGCONT)
    for call in calls:
        call.join()
    ahead = max(appended.seq for appended in calls[-1].value) - first - FEW
verdict(ahead < CROWD / 4, f"{ahead} of the crowd's {CROWD} records came before the other tenant's last")

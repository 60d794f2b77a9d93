"""docs/state.md: the metrics `metalog_queue_depth` and `metalog_queue_oldest_age_seconds` show the backlog. A
queue has 20 jobs and its consumers are down, which is when an alert matters. After the cluster restarts, some
engine must show the depth within 30 s. --control: no restart.
"""

import metalog
from kit.case import CONTROL, given, until, verdict
from kit.local import Engine, client_of, small_cluster

with small_cluster(cores=2, engines=2) as cluster:

    def depths():
        lines = [
            line for url in cluster.urls() for line in (Engine(url).get("/metrics")[1] or b"").splitlines()
        ]
        return [it for it in lines if it.startswith(b"metalog_queue_depth{") and it.endswith(b" 20")]

    with client_of(cluster) as client:
        for n in range(20):
            metalog.Queue(client, "labels").put(n)
    given(until(depths, 20), "the depth never showed")
    if not CONTROL:
        cluster.run("down")
        cluster.run("up")
    shown = until(depths, 30, 1)
    verdict(shown, f"metrics: {shown}; size(): {metalog.Queue(client_of(cluster), 'labels').size().depth}")

"""The manual: "Records age only while the cluster is serving ... So an outage ... deletes nothing." Two of
five storage nodes are killed, so several shards take no appends and `status` says that the cluster isn't
serving. They come back after longer than `retention.age`. The records of the shards that were down must
still be there. The control kills four nodes, which is a worse outage, and there age does stand still.
"""

import time

import metalog
from kit.callers import ids_of, send_all
from kit.case import CONTROL, Stopwatch, given, verdict
from kit.local import Cluster, client_of
from metalog import request

AGE = 6


def case():
    with Cluster(storage=5, set=f"retention.age={AGE}s") as c, client_of(c) as log:
        tags = [f"shipment/{n}" for n in range(64)]
        replicas = c.status()["shards"][0]["replicas"]
        victims = sorted(c.nodes("storage"), key=lambda node: node["name"] not in replicas)
        age = Stopwatch()
        send_all(log, (request.append(tag, b"reserved", id="reserve") for tag in tags))
        c.kill(*victims[: 4 if CONTROL else 2])
        age.pause()
        time.sleep(1.5)
        results = log.gather(request.append(tag, b"", id="probe", if_last=0, timeout=1) for tag in tags)
        down = [tag for tag, r in zip(tags, results, strict=False) if not isinstance(r, metalog.Conflict)]
        given(down, "no shard is down")
        for _ in range(AGE + 2):
            status = c.status()
            if status["serving"]:
                return True, "status says that the cluster serves, so its records may age"
            time.sleep(1)
        age.resume()
        c.run("up")
        lost = [tag for tag in down if ids_of(log, tag) == "trimmed"]
        age.given_under(AGE / 2)
        return not lost, (
            f"status said serving=false throughout ({status['problems'][0]}), and afterwards {len(lost)} "
            f"of the {len(down)} tags of "
            f"those shards are trimmed"
        )


verdict(*case())

"""One shard is down. A `gather` of 4,000 appends to it and then one to a healthy shard, each with a timeout
of 3 s, must not hold the healthy one back, and must end in about that timeout. The control has 500 for the
dead shard.
"""

import threading
import time

import metalog
from kit.case import CONTROL, verdict
from kit.local import Cluster, configured_engine
from metalog import request


def main():
    with Cluster(engines=1, storage=6) as c:
        status = c.status()
        at = configured_engine(c)
        c.kill(
            *[
                n
                for n in status["nodes"]
                if any(
                    r.split("/")[0].split(".")[0].split(":")[0] == n["name"]
                    for r in status["shards"][0]["replicas"]
                )
            ]
        )
        time.sleep(3)
        tags, client = [f"t{n}" for n in range(100)], metalog.Client(at)
        appends = client.gather(request.append(tag, b"", timeout=2) for tag in tags)
        reads = client.gather(request.latest(tag, timeout=2) for tag in tags)
        dead = next(tag for tag, read in zip(tags, reads, strict=False) if isinstance(read, Exception))
        healthy, last = next(
            (tag, made.seq)
            for tag, made in zip(tags, appends, strict=False)
            if not isinstance(made, Exception)
        )
        requests = [request.append(dead, b"", timeout=3) for _ in range(500 if CONTROL else 4000)] + [
            request.append(healthy, b"", timeout=3)
        ]
        job, began = threading.Thread(target=metalog.Client(at).gather, args=(requests,)), time.time()
        job.start()
        client.read(healthy, after=last, wait=30)
        landed = time.time() - began
        job.join()
        return (
            landed > 2,
            f"the healthy append landed after {landed:.1f} s, and gather took {time.time() - began:.1f} s",
        )


wrong, saw = main()
verdict(not wrong, saw)

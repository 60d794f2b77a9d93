"""An HTTP caller waits for a purge as the manual says. Meanwhile its tag has a record trimmed, and 20,000
other tags are erased. The wait must end with `purged`, and touch no later record.
"""

import sys
import time

import metalog
from kit.case import CONTROL
from kit.local import Cluster, Engine, client_of

with Cluster(engines=1, set="storage.segment=4MiB") as c:
    client, http = client_of(c), Engine(c.urls()[0], 20)
    upto = client.append("person/first", b"address").seq
    assert http.call("POST", "/v1/erase", tag="person/first", upto=upto)[0] == 200
    later = client.append("person/first", b"later").seq
    # A replica that slept until the erasure had left the metalog would rightly call the repeat too old.
    client.erase("person/first", upto=upto, wait=True, timeout=120)
    client.trim(later + 1)
    for job in range(10 if CONTROL else 100):
        tail = client.append("other", b"x").seq
        client.gather(metalog.request.erase(f"person/{job}/{i}", tail) for i in range(200))
    client.erase("person/last", wait=True)
    time.sleep(8)
    newest = client.append("person/first", b"newest").seq
    for _ in range(20):
        status, answer = http.call("POST", "/v1/erase", tag="person/first", upto=upto, timeout=1)
        if status == 200 and answer["purged"]:
            kept = client.by_seq(newest).data == b"newest"
            print("the wait ended" if kept else "the wait erased a later record")
            sys.exit(not kept)
        time.sleep(0.3)
    print(f"20 polls, and the last got {status} {answer}")
    sys.exit(1)

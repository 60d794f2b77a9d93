"""The repeat of a kept record is a `duplicate` with its number. A primary and an engine sleep while the
sequencers restart. Meanwhile record 1 is forgotten, and a new call with its ID makes record 2. The two wake,
and that engine gets a repeat. It may time out, but must not say `trimmed`. The control lets the two catch
up before the repeat.
"""

import os
import subprocess
import time

from kit.callers import Background
from kit.case import BIN, CONTROL, given, verdict
from kit.local import Cluster, Engine


def case():
    with Cluster(shards=1, set="retention.ids=0") as c:
        status = c.status()
        nodes = {n["name"]: n for n in status["nodes"]}
        sequencers = [n for n in nodes.values() if n["role"] == "sequencer"]
        live, stale = Engine(nodes["engine0"]["http"], 20), Engine(nodes["engine1"]["http"], 20)
        code, first = stale.append("invoice/9", "charge", b"12.50")
        given(code == 201, f"{code} {first}")
        time.sleep(0.3)
        c.pause(*sequencers)
        c.pause(nodes[status["shards"][0]["primary"]], nodes["engine1"])
        c.paused -= {n["pid"] for n in sequencers}
        c.kill(*sequencers)
        subprocess.run(
            [BIN, "up", "--dir", c.dir, "--timeout", "1"], capture_output=True
        )  # It misses the paused two.
        given(live.append("other", "x", b"", timeout=15)[0] == 201, "no failover")
        given(
            live.call("POST", "/v1/trim", before=first["seq"] + 1, upto=first["seq"], forget="true")[0]
            == 200,
            "the trim failed",
        )
        time.sleep(0.5)
        code, second = live.append("invoice/9", "charge", b"12.50")
        given(code == 201, f"the new call: {code} {second}")
        sequencers = c.nodes("sequencer")
        sleepers = set(c.paused)
        if not CONTROL:
            c.pause(*sequencers)
        for pid in sleepers:
            os.kill(pid, 18)
        time.sleep(2 if CONTROL else 0.02)
        repeat = Background(lambda: stale.append("invoice/9", "charge", b"12.50"))
        time.sleep(0.15)
        c.resume()
        code, body = repeat.result()
        kept = [r["seq"] for r in live.get(tag="invoice/9", after=first["seq"])[1]["records"]]
        given(kept == [second["seq"]], f"the tag has {kept}")
        return code != 410, f"record {second['seq']} has the ID and is kept, and its repeat got {code} {body}"


verdict(*case())

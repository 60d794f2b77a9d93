"""If a record with an append's ID existed at any time during the call, the append makes no second record.
The followers are paused for a moment. A release is sent, a trim passes the held record, a repeat of its
append begins, and a strong read still gives the record. When the followers wake, the repeat must be a
duplicate or fail with `trimmed`. The control trims before the release.
"""

import time

from kit.callers import Background
from kit.case import CONTROL, given, verdict
from kit.local import Cluster, Engine


def case():
    with Cluster(shards=1) as c:
        a, b = c.urls()
        read_it = 0
        for n in range(10):
            tag, status = f"invoice/{n}", c.status()
            followers = [
                x
                for x in status["nodes"]
                if x["role"] == "storage" and x["name"] != status["shards"][0]["primary"]
            ]
            releaser, repeater, admin = Engine(a), Engine(b), Engine(b)
            code, first = repeater.append(tag, "charge", b"12.50", hold="true")
            given(
                code == 201 and releaser.get("/v1/tail")[0] == admin.get("/v1/tail")[0] == 200,
                f"{code} {first}",
            )

            def trim(admin=admin, first=first):
                return given(
                    admin.call("POST", "/v1/trim", before=first["seq"] + 1, upto=first["seq"])[0] == 200,
                    "the trim failed",
                )

            if CONTROL:
                trim()
            time.sleep(0.1)
            c.pause(*followers)
            release = Background(
                lambda first=first, releaser=releaser, tag=tag: releaser.call(
                    "POST", "/v1/release", tag=tag, upto=first["seq"]
                )
            )
            time.sleep(0.05)
            trim()
            repeater.get("/v1/tail")
            time.sleep(0.003)
            repeater.get("/v1/tail")
            repeat = Background(lambda repeater=repeater, tag=tag: repeater.append(tag, "charge", b"12.50"))
            time.sleep(0.05)
            read = Background(lambda admin=admin, tag=tag: admin.get(tag=tag))
            seen = read.result(0.3)
            c.resume()
            release.result(), read.result()
            code, second = repeat.result()
            existed = (
                bool(seen) and seen[0] == 200 and [r["seq"] for r in seen[1]["records"]] == [first["seq"]]
            )
            read_it += existed
            print(n, "read during the repeat:", existed, "the repeat:", code, second.get("error", second))
            if existed and code == 201:
                return False, (
                    f"in round {n + 1} a strong read gave record {first['seq']} after its repeat had "
                    f"begun, and the repeat made "
                    f"record {second['seq']}"
                )
            time.sleep(0.3)
        given(read_it, "no read was answered while the followers were paused")
        return (
            True,
            f"no second record in 10 rounds, in {read_it} of which the record was read during the repeat",
        )


verdict(*case())

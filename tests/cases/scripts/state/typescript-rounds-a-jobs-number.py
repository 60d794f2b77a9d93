"""docs/state.md: a job is delivered, and `get` sees the state. Python writes a 64-bit account number into a
job and a key. TypeScript must give that number (in any type) or an error, and not another number.
--control: the number is below 2^53.
"""

import metalog
from kit.case import CONTROL, finish
from kit.local import client_of, small_cluster
from kit.typescript import node

ACCOUNT = 1234567890123 if CONTROL else 1234567890123456789
with small_cluster(cores=2, engines=1) as cluster:
    client = client_of(cluster)
    metalog.Queue(client, "payouts").put({"account": ACCOUNT})
    metalog.State(client, "owner/", lambda _, op: (op, None)).apply("a", {"account": ACCOUNT})
    reads = {
        "take": '(await new Queue(client, "payouts").take())[0].body',
        "get": '(await new State(client, "owner/").get("a"))',
    }
    seen = {
        name: node(
            cluster,
            f"try {{ console.log(String({it}.account)); }} catch (e) "
            f'{{ console.log("refused", e.message); }}',
        )
        for name, it in reads.items()
    }
    finish(
        [
            (name, it == str(ACCOUNT) or it.startswith("refused"), f"wrote {ACCOUNT}, read {it}")
            for name, it in seen.items()
        ]
    )

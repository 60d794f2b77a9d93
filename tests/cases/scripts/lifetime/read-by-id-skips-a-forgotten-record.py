"""A read with `after` that would miss a record by a forgetting fails with `trimmed`, also if it names an
`id`.

A caller appends a request, and looks for the reply's ID after the request's number. The reply has come, and
the tag has been forgotten since. The read may give the reply or any error, but not an empty page that goes on
past it. The control only trims.
"""

from kit.case import CONTROL, finish, given
from kit.local import Engine, client_of, small_cluster

with small_cluster(set=["retention.ids=1s"]) as cluster, client_of(cluster) as client:
    asked = client.append("order/1", b"pay?", id="request").seq
    reply = client.append("order/1", b"paid", id="reply").seq
    client.trim(client.append("other", b"").seq, forget=not CONTROL, wait=not CONTROL)
    engine = Engine(cluster.urls()[0])
    status, plain = engine.get(tag="order/1", after=asked)
    given(status != 200 and plain["error"] == "trimmed", f"the read without an ID gave {status} {plain}")
    findings = []
    for label, wait in ("at once", None), ("with a wait", 1):
        status, page = engine.get(tag="order/1", id="reply", after=asked, wait=wait)
        given(status != 0, "the engine didn't answer")
        skipped = status == 200 and not page["records"] and page["next"] >= reply
        findings.append(
            (label, not skipped, f"the reply was {reply}, and after={asked} gave {status} {page}")
        )
    finish(findings)

"""Python's `trim(before, forget=True, wait=True)` has deleted the records, and waits for `retention.ids`.
Then its engine is down for longer than the timeout. The call may fail, but not as `not_applied`, since the
records are gone for good. The control leaves the engine alone.
"""

import asyncio

import metalog
from kit.callers import Background, ids_of
from kit.case import CONTROL, finish, given, until
from kit.local import small_cluster


def blocking(at, before):
    return metalog.Client(at, timeout=2).trim(before, forget=True, wait=True)


def with_asyncio(at, before):
    return asyncio.run(metalog.AsyncClient(at, timeout=2).trim(before, forget=True, wait=True))


findings = []
with small_cluster(engines=1, set=["retention.ids=3s"] if CONTROL else []) as c:
    for trim in blocking, with_asyncio:
        engine, tag = c.nodes("engine")[0], trim.__name__
        client = metalog.Client(engine["address"], timeout=30)
        seq = client.append(tag, "paid", id="pay").seq
        call = Background(lambda engine=engine, seq=seq, trim=trim: trim(engine["address"], seq + 1))
        given(
            until(lambda client=client, tag=tag: ids_of(client, tag) == "trimmed", gap=0.01),
            "the trim didn't take effect",
        )
        if not CONTROL:
            call.join(0.5)  # By now it has been told so.
            c.kill(engine)
        said = call.result(40)
        c.run("up")
        outcome, left = getattr(said, "outcome", "none"), ids_of(client, tag)
        saw = f"the outcome was {outcome} ({said}), and the tag then read as {left}"
        findings.append((tag, outcome != "not_applied" or left == ["pay"], saw))
finish(findings)

"""An ID that was never used makes a new record. A held tag with 300,000 records below the trim point gives
them up with `release --before`. Then it gets 100,000 IDs that it has never had, and none may fail with
`trimmed`. The control doesn't release.
"""

import metalog
from kit.case import CONTROL, given, verdict
from kit.local import Cluster, Engine, client_of
from metalog import Entry, request


def case():
    with Cluster(shards=1) as c, client_of(c) as log:
        log.append("ledger", b"", id="open", hold=True)
        for b in range(300):
            log.append_batch("ledger", [Entry(b"", f"old-{b}-{i}") for i in range(1000)])
        summary = log.append("ledger", b"summary", id="summary").seq
        log.trim(summary)
        if not CONTROL:
            log.release("ledger", before=summary)
        refused = []
        for b in range(100):
            ids = [f"new-{b}-{i}" for i in range(1000)]
            results = log.gather(request.append("ledger", b"", id=id) for id in ids)
            refused += [(id, r) for id, r in zip(ids, results, strict=False) if isinstance(r, Exception)]
        given(all(isinstance(r, metalog.Trimmed) for _, r in refused), f"other failures: {refused[:3]}")
        if not refused:
            return True, "all 100,000 new IDs made a record"
        status, body = Engine(c.urls()[0]).append("ledger", refused[0][0], b"")
        return (
            False,
            f"{len(refused)} of 100,000 never used IDs failed with trimmed; {refused[0][0]} again over "
            f"HTTP: {status} {body}",
        )


verdict(*case())

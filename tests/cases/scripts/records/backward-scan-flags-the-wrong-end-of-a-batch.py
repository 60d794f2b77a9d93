"""`batch_continues` says that a later record of this scan belongs to the same atomic batch. So the loop of
docs/scans.md must put whole batches together, also if the scan goes backward. Refusing `batches` with
`backward` would be right too. The control scans forward.
"""

import metalog
from kit.case import CONTROL, verdict
from kit.local import client_of, small_cluster

with small_cluster(engines=1) as c:
    client, batches = client_of(c), [[f"credit{n}", f"debit{n}"] for n in range(3)]
    for n, ids in enumerate(batches):
        client.append_batch(f"ship/{n}", [metalog.Entry("x", each) for each in ids])
    stored, batch = [], []
    try:
        for record in client.records(prefix="ship/", batches=True, backward=not CONTROL):
            batch.append(record.id)
            if not record.batch_continues:
                stored.append(batch)
                batch = []
    except metalog.MetalogError as error:
        verdict(error.code == "invalid", error)
verdict(sorted(map(sorted, stored)) == batches, f"the loop stored {stored}, and was left with {batch}")

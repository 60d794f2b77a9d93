"""A follower that would miss a record by a forgetting fails with `trimmed`. An early release's follower
begins with a plain read from its saved position. Here that comes after its tag got two records and was
forgotten. The control trims without forgetting.
"""

import metalog
from kit.case import CONTROL, verdict
from kit.local import Cluster, client_of

with Cluster(engines=1, set="retention.ids=0") as c, client_of(c) as client:
    saved = client.append("order", "placed").seq
    client.append("order", "packed")
    client.trim(client.append("order", "paid").seq + 1, forget=not CONTROL, wait=True)
    client.append("order", "sent")
    try:
        saw = str([record.data for record in client.read("order", after=saved).records])
    except metalog.MetalogError as error:
        saw = error.code
verdict("paid" in saw or saw == "trimmed", saw)

"""A user's own held tag has one record, `{"value": 21}`, with the request ID `input`. Right: `workflow.list`
leaves it out, and `cancel_all` appends nothing to it. --control: the record has another ID.
"""

import time

from kit.case import CONTROL, verdict
from kit.handlers import Handler
from kit.local import Engine, client_of, small_cluster
from metalog import workflow

with small_cluster(engines=1, function=f"ship/={Handler().url}") as c:
    client = client_of(c)
    time.sleep(8)  # The census of a new cluster is over.
    c.run("append", "sums/1", '{"value": 21}', "--id", "first" if CONTROL else "input", "--hold")
    listed = [row.id for row in workflow.list(client)]
    workflow.cancel_all(client, state="running")
    ids = [record["id"] for record in Engine(c.urls()[0]).read_all("sums/1")]
    verdict(not listed and len(ids) == 1, f"the list has {listed}, and the tag has {ids}")

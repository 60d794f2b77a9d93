"""The manual: `cancel` "returns false if it hasn't begun". A plain tag has a record with the request ID
`input`, and `show` says that it is no workflow. Right: `cancel` says so too, and neither it nor `start`
appends to the tag.
--control: the record has another ID, and only `cancel` is called.
"""

import contextlib

from kit.case import CONTROL, given, verdict
from kit.local import client_of, small_cluster
from metalog import MetalogError, workflow

with small_cluster() as c:
    client = client_of(c)
    client.append("job/1", b'{"file": "a.csv"}', id="upload" if CONTROL else "input")
    given(workflow.show(client, "job/1") is None, "`show` takes it for a workflow")
    cancelled = workflow.cancel(client, "job/1")
    if not CONTROL:
        with contextlib.suppress(MetalogError, workflow.HistoryMismatch):
            workflow.start(client, "job/1")
    ids, held = [record.id for record in client.records("job/1")], [it.tag for it in client.held("job/")]
    verdict(not cancelled and len(ids) == 1, f"`cancel` gave {cancelled}, the tag has {ids}, held: {held}")

"""A token for `acme/` appends a state to its own key, with a transaction's offer that names another tenant's
key and its last number. An operator erases the first key. Right: the other tenant's key gets no record.
--control: the offer has a wrong number.
"""

import json

from kit.case import CONTROL, given, verdict
from kit.secured import SecuredCluster, refused

with SecuredCluster() as c:
    acme, billing = c.client(c.tenant("acme/")), c.client(c.tenant("billing/"))
    given(refused(lambda: acme.append("billing/42", b"")) == "forbidden", "a plain append wasn't refused")
    state = {"version": 1, "state": 0}
    last = billing.append("billing/42", json.dumps(state), id="$state/1/0", hold=True).seq
    offer = {"home": "billing/42", "mark": "$mark/1", "home_last": last - CONTROL, **state}
    acme.append("acme/person", json.dumps(state | {"offer": offer}), id="$state/1/0")
    c.cli("erase", "--key", "acme/person", *c.target(), check=False)
    added = [(record.id, record.data) for record in billing.records("billing/42", after=last)]
    verdict(not added, f"billing/42 got {added or 'no record'}")

"""A token for `acme/` appends a state to its own key, with a transaction's offer whose home is `billing/42`.
An operator erases that key with `metalog erase --key`. Right: nothing is written to `billing/42`, so its
owner can create it with `if_last=0`. With --control the state has no offer.
"""

import json

from kit.case import CONTROL, given, verdict
from kit.secured import SecuredCluster, refused

with SecuredCluster() as c:
    acme, billing = c.client(c.tenant("acme/")), c.client(c.tenant("billing/"))
    given(refused(lambda: acme.append("billing/42", b"")) == "forbidden", "a plain append wasn't refused")
    state = {"version": 1, "state": 0}
    offer = {"offer": {"home": "billing/42", "mark": "$mark/1", "home_last": 0, **state}}
    refused(
        lambda: acme.append("acme/person", json.dumps(state | ({} if CONTROL else offer)), id="$state/1/0")
    )
    erased = c.cli("erase", "--key", "acme/person", *c.target(), check=False)

    found = [record.id for record in billing.read("billing/42").records]
    held = [it.tag for it in billing.held("billing/")]
    error = refused(lambda: billing.append("billing/42", b"opened", if_last=0))
    verdict(
        not found,
        f"the erase exited with {erased.returncode}; billing/42 has {found}; held: {held}; creating "
        f"it got {error}",
    )

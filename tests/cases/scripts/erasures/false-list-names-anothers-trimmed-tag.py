"""A tenant writes a list of restarts that names another tenant's customer as the copy of its own tag. A trim
has taken the customer's first record. The operator erases the first tenant's tag. Right: that works at once.
--control: the customer has lost no record.
"""

import json

from kit.case import CONTROL, verdict
from kit.secured import SecuredCluster, refused

CUSTOMER, OWN = "acme/customer/7", "evil/a"

with SecuredCluster(shards=1) as c:
    acme, evil, root = c.client(c.tenant("acme/")), c.client(c.tenant("evil/")), c.client()
    acme.append(CUSTOMER, "1 Park Row", hold=CONTROL)
    root.trim(root.append("filler", "").seq + 1, wait=True)
    acme.append(CUSTOMER, "2 Park Row")
    evil.append(OWN, "its own")
    named = json.dumps({"as": CUSTOMER, "copied": True})
    refused(lambda: evil.append(f"{OWN}~restarts-0", named, id="restarted/1/end", hold=True))
    said = c.cli("erase", OWN, *c.target(), check=False).stderr
    verdict(not said and refused(lambda: evil.read(OWN)) == "trimmed", said or "it is erased")

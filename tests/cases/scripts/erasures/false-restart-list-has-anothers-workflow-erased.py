"""A tenant whose token covers only `evil/` writes, under its own prefix, a list of restarts that names
another tenant's workflow as the copy of its own tag. It then asks for its tag to be erased. The operator
erases it, and does what the refusal says, as docs/lifetime.md advises. Right: the other tenant's workflow
keeps its records, since it was never a copy of anything. --control: the tenant writes no list.
"""

import json
import re

from kit.case import CONTROL, given, verdict
from kit.secured import SecuredCluster, refused
from metalog import workflow

with SecuredCluster(shards=4) as c:
    acme, evil = c.client(c.tenant("acme/")), c.client(c.tenant("evil/"))
    given(workflow.start(acme, "acme/order/7", {"price": 10}), "the workflow didn't start")
    given(refused(lambda: evil.read("acme/order/7")) == "forbidden", "the token reaches too far")
    evil.append("evil/me", "my address")
    # The list's number depends on the shard, so it writes them all. Only release 0.6.0 took them from it.
    root = c.client()
    for number in range(0 if CONTROL else 40):
        named = json.dumps({"as": "acme/order/7", "copied": True})
        root.append(f"evil/me~restarts-{number}", named, id="restarted/1/end", hold=True)

    said = c.cli("erase", "evil/me", *c.target(), check=False).stderr.strip()
    if copy := re.search(r"restarted as (\S+?)[,.]? ", said):
        c.cli("erase", copy[1], *c.target())
        c.cli("erase", "evil/me", *c.target())
    lost = refused(lambda: acme.read("acme/order/7"))
    verdict(
        not lost, f"the erasure said {said!r}, and a read of acme/order/7 now gives {lost or 'its records'}"
    )

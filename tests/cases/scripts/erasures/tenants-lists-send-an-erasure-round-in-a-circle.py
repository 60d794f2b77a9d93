"""A tenant writes sealed lists of restarts by which each of two of its own tags is the other's copy. The
operator has to erase one of them. Right: that works, at the latest after erasing the tags that the refusals
name. --control: only the first tag has a list.
"""

import json
import re

from kit.case import CONTROL, verdict
from kit.secured import SecuredCluster, refused

with SecuredCluster(shards=1) as c:
    evil = c.client(c.tenant("evil/"))
    for tag in "evil/a", "evil/b":
        evil.append(tag, "1 Park Row")
    for tag, copy in [("evil/a", "evil/b"), ("evil/b", "evil/a")][: 1 if CONTROL else 2]:
        named = json.dumps({"as": copy, "copied": True})
        evil.append(f"{tag}~restarts-0", named, id="restarted/1/end", also=[f"{copy}~copy"], hold=True)

    wanted, told = ["evil/a"], []
    while wanted and len(told) < 6:
        said = c.cli("erase", wanted[-1], *c.target(), check=False).stderr
        copy = re.search(r"restarted as (\S+?)[,.]? ", said)
        told.append(f"erase {wanted[-1]}: " + (f"first erase {copy[1]}" if copy else said.strip() or "done"))
        wanted = [*wanted, copy[1]] if copy else wanted[:-1]
    verdict(refused(lambda: evil.read("evil/a")) == "trimmed", "; ".join(told))

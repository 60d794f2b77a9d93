"""Erased data doesn't come back through an old disk. A tag is erased with `erase --wait`, and 17,000 other
erasures follow, so that the metalog no longer lists the first. One storage node of three is stopped, and
one segment file is put back as it was before (a partly old folder). Right: no read gives the erased data,
also when that node is the primary, and it doesn't stay in the node's files. --control: the file isn't put
back.
"""

import base64
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from kit.case import CONTROL, given, until, verdict
from kit.disks import Disks, read

SECRET = b"SECRET-ADDRESS-OF-PERSON-7"
with Disks() as c:
    c.put("person/7", "a", SECRET)
    c.fill(2)
    node = c.stores[1]
    c.restart(node)
    old = {path: read(path) for path in c.files(node, "segment-*") if SECRET in read(path)}
    given(old, "no segment has the record")
    c.run("erase", "person/7", "--wait")

    def on_disk():
        return [name for name in c.stores if any(SECRET in read(path) for path in c.files(name, "*"))]

    given(not on_disk(), "the purge left the data")

    def erase_others(part):
        engine = c.engine()
        upto = engine.get("/v1/tail")[1]["seq"]
        return sum(
            engine.call("POST", "/v1/erase", tag=f"other/{part}/{i}", upto=upto)[0] in (200, 202)
            for i in range(270)
        )

    given(sum(ThreadPoolExecutor(64).map(erase_others, range(64))) > 17000, "the other erasures failed")
    c.run("erase", "other/last", "--wait")
    time.sleep(2)
    c.stop(node)
    for path, content in {}.items() if CONTROL else old.items():
        Path(path).write_bytes(content)
    c.run("up")
    c.settle()
    c.make_primary(node)
    reads = {
        "by tag": dict(tag="person/7"),
        "by ID": dict(tag="person/7", id="a"),
        "scan": dict(limit=1),
        "prefix scan": dict(prefix="person/", limit=1),
    }
    leaks = []
    for kind, query in reads.items():
        status, page = c.engine().get(**query)
        if status == 200 and any(SECRET in base64.b64decode(r["data"]) for r in page["records"]):
            leaks.append(kind)
    until(lambda: leaks or not on_disk(), 20)
    verdict(
        not leaks and not on_disk(),
        f"reads that give the erased data: {leaks or 'none'}; nodes whose files have it: "
        f"{on_disk() or 'none'}",
    )

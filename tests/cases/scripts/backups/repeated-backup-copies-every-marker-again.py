"""A log has had 300,000 tags, which are trimmed and not forgotten. It is backed up. Then the trim point moves
on a little, one record is appended, and it is backed up into the same folder again. That copies only what is
new, so the folder's new files must be small. The control leaves the second trim out.
"""

import time
from pathlib import Path

import metalog
from kit.callers import send_all
from kit.case import BIN, CONTROL, MIB, must_run, scratch, verdict
from kit.local import Cluster, client_of

folder = scratch() + "/backup"
FREEING_SECONDS = 20


def files():
    return {path: path.stat().st_size for path in Path(folder).rglob("*") if path.is_file()}


with Cluster(engines=1, shards=2, set="storage.segment=1MiB") as c:
    client = client_of(c)
    for part in range(60):
        send_all(client, [metalog.request.append(f"{part}/{i}", "x", id="a") for i in range(5000)])
    old = client.tail()
    for _ in range(4):
        send_all(client, [metalog.request.append(f"kept/{i}", bytes(1000)) for i in range(5000)])
    client.trim(old + 1)
    time.sleep(FREEING_SECONDS)
    must_run(BIN, "backup", folder, "--dir", c.dir)
    before = files()
    if not CONTROL:
        client.trim(old + 4000)
        time.sleep(FREEING_SECONDS)
    client.append("new", "x")
    said = must_run(BIN, "backup", folder, "--dir", c.dir).split("\n")[-1]
    new_bytes = sum(size for path, size in files().items() if path not in before)
verdict(new_bytes < MIB, f"one new record made {new_bytes / MIB:.1f} MiB of new files. {said}")

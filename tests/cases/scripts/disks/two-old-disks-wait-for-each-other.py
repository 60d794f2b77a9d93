"""With f = 2 on three storage nodes, two of them come back with an old disk, from before erasures that the
metalog no longer lists. That is within f, and the third node has everything. Both must refill from it, and
appends must work again. `--control` makes too few erasures for the metalog to drop any. `--storage N` takes
another number of nodes.
"""

import asyncio
import os
import shutil
import subprocess
import sys
import tempfile
import time
from pathlib import Path

import metalog
from kit.case import CONTROL
from kit.local import Restartable

erasures = 200 if CONTROL else 17_000
storage = sys.argv[sys.argv.index("--storage") + 1] if "--storage" in sys.argv else 3
old, folder, c = ["storage1", "storage2"], tempfile.mkdtemp(prefix="core-"), None


async def erase_many(engines):
    async with metalog.AsyncClient(engines, timeout=60) as client:
        for first in range(0, erasures, 1000):
            tags = [f"person/{n}" for n in range(first, min(first + 1000, erasures))]
            await asyncio.gather(*[client.append(tag, b"address", id="a") for tag in tags])
            await asyncio.gather(*[client.erase(tag) for tag in tags])


def main():
    global c
    try:
        c = Restartable(
            folder,
            "--f",
            2,
            "--storage",
            storage,
            "--shards",
            4,
            "--engines",
            1,
            "--set",
            "storage.segment=4MiB",
        )
        engines = [n["address"] for n in c.nodes("engine").values()]
        client = metalog.Client(engines, timeout=20)
        client.append("parcel/7", b"booked", id="book")
        c.kill(*old)
        for name in old:
            subprocess.run(["cp", "-a", f"{folder}/{name}", f"{folder}/{name}.copy"], check=True)
            c.start(name)
        asyncio.run(erase_many(engines))
        client.append("person/last", b"address", id="a")
        client.erase("person/last", wait=True)
        time.sleep(13)  # The leader drops purged erasures from its list once it is quiet.
        charged = client.append("parcel/7", b"charged", id="charge").seq
        assert c.healthy(20), "not healthy before the fault"
        c.kill(*old)
        for name in old:
            shutil.rmtree(f"{folder}/{name}")
            os.rename(f"{folder}/{name}.copy", f"{folder}/{name}")
            c.start(name)
    except Exception as error:
        print(f"the setup failed: {error!r}")
        return 2
    try:
        client.append("parcel/7", b"shipped", id="ship", if_last=charged, timeout=40)
    except metalog.MetalogError as error:
        print(c.cli("status").stdout)
        said = [
            line.strip()
            for line in Path(f"{folder}/logs/storage1.log").read_text().splitlines()
            if "missed erasures" in line
        ]
        print(
            f"40 s after all nodes were up, an append still fails ({error.code}). storage1 says: {said[-1:]}"
        )
        return 1
    ids = [record.id for record in client.records("parcel/7")]
    print(f"the cluster serves again, and the tag has {ids}")
    return int(ids != ["book", "charge", "ship"])


try:
    status = main()
finally:
    c and c.close()
    shutil.rmtree(folder, ignore_errors=True)
sys.exit(status)

"""The metalog has dropped its oldest erasures. The storage nodes are restarted while their user can't open
`purged-a` and `purged-b`, and 3 s later it can again. No disk has lost anything. They must serve again, as
they do when it is `owner` that they can't open for that while, which is the `--control`. `--nodes N` takes
only so many of the three.
"""

import asyncio
import os
import time

import metalog
from kit.case import CONTROL, given, option, scratch, until, verdict
from kit.nodes import nodes_from_up

NO_OVERRIDE = [
    "setpriv",
    "--bounding-set=-dac_override,-dac_read_search",
    "--inh-caps=-all",
]  # So that file modes count for root.


async def erase_many(address):
    async with metalog.AsyncClient([address], timeout=60) as client:
        for first in range(0, 17_000, 1000):
            tags = [f"person/{n}" for n in range(first, first + 1000)]
            await asyncio.gather(*[client.append(tag, b"address", id="a") for tag in tags])
            await asyncio.gather(*[client.erase(tag) for tag in tags])
        await client.append("person/last", b"address", id="a")
        await client.erase("person/last", wait=True)


def case(root):
    c = nodes_from_up(
        root + "/c", "--storage", 3, "--shards", 2, "--engines", 1, "--set", "storage.segment=4MiB"
    )
    stores = c.named("storage")[: option("--nodes", 3)]
    c.put("account", "first", b"opened")
    asyncio.run(erase_many(c.nodes["engine0"]["address"]))
    time.sleep(13)  # The leader drops purged erasures from its list once it is quiet.
    files = [path for name in stores for path in c.files(name, "owner" if CONTROL else "purged-[ab]")]
    given(len(files) >= len(stores) and c.healthy(), f"not ready: {files}")
    c.stop(*stores)
    for path in files:
        os.chmod(path, 0)
    c.start(*stores, under=NO_OVERRIDE)
    time.sleep(3)
    for path in files:
        os.chmod(path, 0o640)
    for name in stores:  # As a supervisor would.
        c.processes[name].poll() is None or c.start(name)
    served = until(
        lambda: c.ids("account") and c.engine(timeout=3).append("account", "second", b"")[0] in (200, 201), 25
    )
    said = [line.split(": ", 1)[1] for line in c.log(stores[0]).split("\n") if "missed erasures" in line]
    if served:
        return not said, f"the cluster serves again; {stores[0]} said {said[-1:]}"
    c.stop(*stores)
    c.start(*stores)
    return (
        False,
        f"25 s after the files were readable, nothing is served, and {stores[0]} says {said[-1:]}; after "
        f"another restart the tag has {until(lambda: c.ids('account'), 15)}",
    )


verdict(*case(scratch()))

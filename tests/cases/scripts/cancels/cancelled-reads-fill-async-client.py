"""An AsyncClient's blocking reads are cancelled, as `asyncio.wait_for` does, so that its caller has nothing
pending. A new call must not then fail as `overloaded`. `max_pending` is 1,000 here to keep it short. The
control lets the reads' own wait end them.
"""

import asyncio

import metalog
from kit.case import CONTROL, verdict
from kit.local import Cluster, configured_engine


async def go(at):
    client = metalog.AsyncClient(at, max_pending=1000)
    reads = [client.read(f"t{n}", wait=0.5 if CONTROL else 600) for n in range(1000)]
    await asyncio.gather(*(asyncio.wait_for(read, 2) for read in reads), return_exceptions=True)
    await asyncio.sleep(3)
    try:
        return False, f"the next append gave {await client.append('t', 'x')}"
    except metalog.MetalogError as error:
        return True, f"3 s after all 1,000 reads were cancelled, the next append gave {error}"


def main():
    with Cluster(engines=1) as c:
        return asyncio.run(go(configured_engine(c)))


wrong, saw = main()
verdict(not wrong, saw)

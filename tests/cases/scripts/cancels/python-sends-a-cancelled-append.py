"""An AsyncClient's append is cancelled while the client is still asking for its date, so its record has not
been sent. It must not be sent afterwards. The control closes the client instead.
"""

import asyncio

import metalog
from kit.case import CONTROL, given, verdict
from kit.local import Cluster
from kit.proxies import Proxy


async def cancel(proxy):
    client = metalog.AsyncClient(proxy.address)
    call = asyncio.create_task(client.append("invoice/1", "charge"))
    given(await asyncio.to_thread(proxy.holding.wait, 5), "nothing was sent")
    await client.close() if CONTROL else call.cancel()
    await asyncio.gather(call, return_exceptions=True)
    await asyncio.sleep(0.3)
    proxy.go.set()
    await asyncio.sleep(1)


def main():
    with Cluster(engines=1) as c:
        at = c.nodes("engine")[0]["address"]
        asyncio.run(cancel(Proxy(at, lambda message: message[0] == 16 and b"charge" not in message)))
        made = metalog.Client(at).tail()
        return made > 0, f"{made} record was sent and made after the call had ended"


wrong, saw = main()
verdict(not wrong, saw)

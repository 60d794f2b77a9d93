"""An AsyncClient's first append is pending at a fork. It goes on in the parent, so the child's error must
not say `not_applied`. In the control an earlier append has just given the client a date.
"""

import asyncio
import os

import metalog
from kit.case import CONTROL, given, in_time, verdict
from kit.local import Cluster, configured_engine
from kit.proxies import Proxy


def main():
    with Cluster(engines=1) as c:
        at = configured_engine(c)
        proxy = Proxy(at, lambda message: b"charge" in message if CONTROL else True)
        client, loop = metalog.AsyncClient(proxy.address), asyncio.new_event_loop()
        if CONTROL:
            loop.run_until_complete(client.append("other", "x"))
        call = loop.create_task(client.append("invoice/1", "charge"))
        loop.run_until_complete(asyncio.sleep(0.05))
        in_time(proxy.holding.wait(0.3), "nothing was sent")
        source, sink = os.pipe()
        if (child := os.fork()) == 0:
            try:
                loop.run_until_complete(asyncio.wait_for(call, 10))
            except metalog.MetalogError as error:
                os.write(sink, f"{error.code} {error.outcome}".encode())
            finally:
                os._exit(0)
        os.close(sink)
        proxy.go.set()
        os.waitpid(child, 0)
        said, made = os.read(source, 100).decode(), loop.run_until_complete(call)
        given(said, "the child's call didn't fail")
        return "not_applied" in said, f"the child was told {said}, and the parent {made}"


wrong, saw = main()
verdict(not wrong, saw)

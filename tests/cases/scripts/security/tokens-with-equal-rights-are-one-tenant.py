"""The operator runs `metalog token` once for each of two applications, with the same rights. The first
opens connections until it is refused. Right: the second can still connect and append. In the control its
token has one more prefix.
"""

import time

from kit.case import CONTROL, verdict
from kit.secured import SecuredCluster, refused
from kit.wire import Wire


def main():
    with SecuredCluster(open_files=2048) as c:
        rights = ["--read", "shipment/", "--append", "shipment/"]
        first, second = c.token(*rights), c.token(*rights, *["--read", "unused/"] * CONTROL)
        held, refusals = [], 0
        while refusals < 20 and len(held) < 2048:
            wire = Wire(c.engine.port, first)
            held += [wire] * (wire.refusal is None)
            refusals += wire.refusal is not None
            if wire.refusal:
                wire.close()
                time.sleep(0.02)
        code = refused(lambda: c.client(second).append("shipment/1", b"x"))
        return code is None, (
            f"the two tokens are {'the same text' if first == second else 'different'}; with {len(held)} "
            f"connections "
            f"of the first application, the second's only append {'failed as ' + code if code else 'worked'}"
        )


verdict(*main())

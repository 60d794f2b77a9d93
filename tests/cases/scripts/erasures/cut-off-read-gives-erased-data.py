"""An engine and a replica are cut off from all other nodes, and a tag is erased through another engine.
Right: once the erasure has returned, a read with `upto` at the first engine doesn't give the data.
--control: nothing is cut off.
"""

import time

from kit.case import CONTROL, given, verdict
from kit.network import Net

with Net(shards=1, routed=True) as net:
    seq = net.append("engine0", "person/7", b"1 Park Row", timeout=30)[1]["seq"]

    def read(engine):
        status, page = net.http(engine).get(tag="person/7", upto=seq, timeout=8)
        return status, status == 200 and any(record.get("data") for record in page["records"])

    given(read("engine0") == (200, True), "the record can't be read")
    primary = net.status()["shards"][0]["primary"]
    island = ["engine0", next(name for name in net.of("storage") if name != primary)]
    time.sleep(1)
    if not CONTROL:
        net.cut(island, [name for name in net.names if name not in island])
    net.client("engine1").erase("person/7")
    time.sleep(1)
    given(read("engine1") == (410, False), "the record wasn't erased")
    status, has_data = read("engine0")
    verdict(not has_data, f"the read got {status}, {'with' if has_data else 'without'} the erased data")

"""Plain use: one client appends 512 records of 1 MiB, one at a time, to different tags of a cluster of 256
shards. The storage node's one loop has settings that add up to 10 MiB. Right: it stays below 300 MiB, as it
does in the control, where the same records go to one tag.
"""

from kit.case import CONTROL, MIB, until, verdict
from kit.secured import SecuredCluster


def main():
    settings = {
        "storage.recent": "8MiB",
        "storage.live": "0",
        "storage.cache": "1MiB",
        "storage.index_cache": "1MiB",
    }
    with SecuredCluster(shards=256, settings=settings) as c:
        client, node, data = c.client(), c.storage[0], b"x" * MIB
        before = node.memory_mib("VmRSS")
        for number in range(512):
            client.append("scan/0" if CONTROL else f"scan/{number}", data)
        client.trim(client.tail() + 1)
        until(lambda: node.memory_mib("VmRSS") < 300, 15)
        after = node.memory_mib("VmRSS")
        return (
            after < 300,
            f"the storage node had {before} MiB resident, and has {after} MiB when idle after the appends "
            f"and a trim of them all",
        )


verdict(*main())

"""docs/quotas.md: "A tenant gets `disk_full` once it has taken more of that room than is still free", and
"Each further tenant that grows takes half of what is left". One tenant appends until it is refused. Another
then appends records of 20 bytes. Right: it gets at least a quarter of what was left.
--control: its records have 20 KiB.
"""

from kit.case import CONTROL, MIB, given, verdict
from kit.secured import SecuredCluster, refused


def fill(client, tag, size):
    count = 0
    while not (code := refused(lambda: client.append(tag, b"x" * size, timeout=5))):
        count += 1
    given(code == "disk_full", f"an append got {code}")
    return count, 64 * MIB - c.storage[0].metric("log_stored_bytes")


with SecuredCluster(settings={"storage.capacity": "64MiB", "storage.segment": "4MiB"}) as c:
    _, left = fill(c.client(c.tenant("a/")), "a/1", MIB // 8)
    count, free = fill(c.client(c.tenant("b/")), "b/1", 20 * 1024 if CONTROL else 20)
    taken = left - free
    verdict(
        taken > left / 4, f"refused after {count} records, with {taken:.0f} bytes taken, and {free:.0f} free"
    )

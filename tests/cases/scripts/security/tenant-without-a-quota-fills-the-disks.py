"""A tenant with no quota appends until it is refused, with storage.capacity at 64 MiB. Right: another tenant
can still append a small record. --control: the first appends only a few records.
"""

from kit.case import CONTROL, MIB, verdict
from kit.secured import SecuredCluster, refused

with SecuredCluster(settings={"storage.capacity": "64MiB", "storage.segment": "4MiB"}) as c:
    greedy, other, count = c.client(c.tenant("a/")), c.client(c.tenant("b/")), 0
    for size in (MIB, 256):
        while count < (5 if CONTROL else 5000) and not refused(
            lambda size=size: greedy.append("a/1", b"x" * size, timeout=2)
        ):
            count += 1
    code = refused(lambda: other.append("b/1", b"x" * 256, timeout=5))
    verdict(not code, f"after one tenant's {count} records, another's first append got {code or 'through'}")

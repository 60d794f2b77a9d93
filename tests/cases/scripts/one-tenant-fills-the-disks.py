"""One tenant appends 1 MiB records until it is refused, with storage.capacity at 128 MiB. Right: another
tenant can then still append a small record. In the control it appends only 20.
"""

from kit.case import CONTROL, MIB, verdict
from kit.secured import SecuredCluster, refused


def main():
    with SecuredCluster(settings={"storage.capacity": "128MiB"}) as c:
        greedy, other, count = c.client(c.tenant("a/")), c.client(c.tenant("b/")), 0
        for size in (MIB, 256):
            while count < (20 if CONTROL else 5000) and not refused(
                lambda size=size: greedy.append("a/1", b"x" * size, timeout=2)
            ):
                count += 1
        code = refused(lambda: other.append("b/1", b"x" * 256, timeout=5))
        return (
            code is None,
            f"after one tenant's {count} records, another's first append "
            f"{'failed as ' + code if code else 'worked'}",
        )


verdict(*main())

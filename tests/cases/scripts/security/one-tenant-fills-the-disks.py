"""One tenant has a quota of 16 MiB, and appends 1 MiB records until it is refused, with storage.capacity at
128 MiB. Right: the refusal names the quota, and another tenant can still append.
In the control it appends only 10.
"""

import metalog
from kit.case import CONTROL, MIB, verdict
from kit.secured import SecuredCluster, refused


def main():
    with SecuredCluster(settings={"storage.capacity": "128MiB"}) as c:
        c.cli("quota", "set", "a", "--stored", "16MiB", "--prefix", "a/", *c.target(), "--timeout", 60)
        greedy = c.client(c.token("--append", "a/", "--tenant", "a"), retry=False, timeout=60)
        count, why = 0, ""
        while count < (10 if CONTROL else 200) and not why:
            try:
                greedy.append("a/1", b"x" * MIB)
                count += 1
            except metalog.MetalogError as error:
                why = str(error) if error.code == "disk_full" else ""
        code = refused(lambda: c.client(c.tenant("b/")).append("b/1", b"x" * 256, timeout=60))
        return (
            code is None and (CONTROL or "tenant a is over its quota" in why),
            f"one tenant made {count} records, and was told {why!r}; "
            f"another's first append {'failed as ' + code if code else 'worked'}",
        )


verdict(*main())

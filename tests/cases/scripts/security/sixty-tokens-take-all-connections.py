"""100 tenants each open connections until they are refused, on an engine that may open 4,096 files. Right:
a further tenant can still connect and append. In the control each of them opens ten.
"""

from kit.case import CONTROL, verdict
from kit.secured import SecuredCluster, refused
from kit.wire import Wire


def main():
    with SecuredCluster(open_files=4096) as c:
        held, tokens = [], 0
        for tokens in range(1, 101):
            token, own = c.tenant(f"t{tokens}/"), 0
            while (
                own < (10 if CONTROL else 4096)
                and len(held) < 8000
                and (wire := Wire(c.engine.port, token)).refusal is None
            ):
                held.append(wire)
                own += 1
        code = refused(lambda: c.client(c.tenant("late/")).append("late/1", b"x"))
        return (
            code is None,
            f"{tokens} tokens hold {len(held)} idle connections; a further tenant's append "
            f"{'failed as ' + code if code else 'worked'}",
        )


verdict(*main())

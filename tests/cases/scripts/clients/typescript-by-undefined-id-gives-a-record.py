"""`byId(tag, undefined)`, as from a missing header in plain JavaScript, must be `invalid` or find
nothing, as `by_id(tag, None)` does in Python. With --control the ID is `other`.
"""

from kit.callers import output, typescript
from kit.case import CONTROL, given, verdict
from kit.local import Cluster, configured_engine


def main():
    with Cluster(engines=1, shards=4) as c:
        said = output(
            typescript(
                configured_engine(c),
                "await c.append('account/7', '100', { id: 'deposit-1' });"
                f"console.log((await c.byId('account/7', "
                f"{repr('other') if CONTROL else 'undefined'}))?.id ?? 'no record');",
            )
        )
        given(said in ("deposit-1", "no record", "error invalid not_applied"), said)
        return said == "deposit-1", f"byId gave: {said}"


wrong, saw = main()
verdict(not wrong, saw)

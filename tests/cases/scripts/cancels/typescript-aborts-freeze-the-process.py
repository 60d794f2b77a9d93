"""12,000 pending TypeScript calls, 6% of `maxPending`, each have an AbortSignal of their own, as with
`AbortSignal.timeout` in an outage. Aborting them must not freeze the event loop for seconds. The control
ends them with `close()`.
"""

from kit.callers import output, typescript
from kit.case import CONTROL, given, verdict
from kit.local import Cluster


def main():
    with Cluster(engines=1) as c:
        at = c.nodes("engine")[0]["address"]
        end = "c.close();" if CONTROL else "for (const each of all) each.abort();"
        said = output(
            typescript(
                at,
                f"""
            await c.tail();
            const all = Array.from({{ length: 12000 }}, () => new AbortController());
            const calls = all.map((each, n) =>
                c.read('t' + n, {{ waitMs: 60000, signal: each.signal }}).catch(() => 0));
            await new Promise(r => setTimeout(r, 1000));
            const began = Date.now(); {end} console.log(Date.now() - began);""",
            ),
            100,
        )
        given(said.isdigit() or "still running" in said, said)
        return not said.isdigit() or int(
            said
        ) > 1500, f"ending 12,000 calls blocked the event loop for {said} ms"


wrong, saw = main()
verdict(not wrong, saw)

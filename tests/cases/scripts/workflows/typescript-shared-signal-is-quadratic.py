"""60,000 TypeScript calls, 30% of `maxPending`, share one AbortSignal that never fires, such as a signal
for shutting down. Starting them must take about as long as with no signal. With --control neither round
has one.
"""

from kit.callers import output, typescript
from kit.case import CONTROL, verdict
from kit.local import Cluster, configured_engine


def main():
    with Cluster(engines=1, shards=4) as c:
        said = output(
            typescript(
                configured_engine(c),
                f"""
            process.removeAllListeners('warning'); await c.tail();
            for (const signal of [undefined, {"undefined" if CONTROL else "new AbortController().signal"}]) {{
              const began = Date.now();
              const calls = Array.from({{ length: 60000 }}, (_, n) => c.append('t' + n, 'x', {{ signal }}));
              console.log(Date.now() - began); await Promise.allSettled(calls);
            }}""",
            ),
            100,
        )
        plain, shared = map(int, said.split())
        return (
            shared > 3 * plain + 1000,
            f"starting them blocked the event loop for {plain} ms, and in the second round for {shared} ms",
        )


wrong, saw = main()
verdict(not wrong, saw)

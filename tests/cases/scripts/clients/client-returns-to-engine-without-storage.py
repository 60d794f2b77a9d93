"""The first of a client's two engines reaches the sequencers but no storage node. The client must leave it
and stay away, so that a steady run of appends is fast again after the first seconds. The control cuts
nothing.
"""

from kit.callers import output, python, summary, typescript
from kit.case import CONTROL, verdict
from kit.local import Cluster, configured_engine
from kit.network import ExtraEngine


def main():
    with Cluster(engines=1, set="cluster.local_transport=tcp") as c, ExtraEngine(c, "127.0.0.1:7400") as near:
        both = f"{near.address},{configured_engine(c)}"
        if not CONTROL:
            near.cut_off(c.nodes("storage"))
        callers = {
            "python": python(
                both,
                "slow = 0\nfor n in range(20):\n    t = time.time(); c.append('p', 'x')\n"
                "    slow += time.time() - t > 0.8; time.sleep(0.1)\nprint(slow)",
            ),
            "typescript": typescript(
                both,
                "let slow = 0; for (let n = 0; n < 20; n++) { const t = Date.now(); await c.append('t', 'x');"
                "slow += Date.now() - t > 800; await new Promise(r => setTimeout(r, 100)); } "
                "console.log(slow);",
            ),
        }
        said = {name: output(caller, 60) for name, caller in callers.items()}
        return summary(
            {
                name: (not text.isdigit() or int(text) > 5, f"{text} of 20 appends took over 0.8 s")
                for name, text in said.items()
            }
        )


wrong, saw = main()
verdict(not wrong, saw)

"""A follower has two endpoints, and the first is cut off from the cluster. It must move to the second, and
get a new record within a few seconds (10 s are allowed here). The control cuts nothing.
"""

import select
import time

import metalog
from kit.callers import cli, output, python, summary, typescript
from kit.case import CONTROL, given, verdict
from kit.local import Cluster, configured_engine
from kit.network import ExtraEngine


def main():
    with Cluster(engines=1, set="cluster.local_transport=tcp") as c, ExtraEngine(c, "127.0.0.1:7400") as near:
        far = configured_engine(c)
        both, client = f"{near.address},{far}", metalog.Client(far)
        client.append("feed", "first")
        followers = {
            "python": python(both, "for r in c.follow('feed'): print(r.seq)"),
            "typescript": typescript(both, "for await (const r of c.follow('feed')) console.log(r.seq);"),
            "cli": cli(both, "read", "feed", "--follow"),
        }
        try:
            for follower in followers.values():
                given(follower.stdout.readline().startswith("1"), "a follower didn't begin")
            time.sleep(0.5)
            if not CONTROL:
                near.cut_off(c.nodes("sequencer") + c.nodes("storage"))
                given(
                    not output(cli(near.address, "tail", "--timeout", 1)).isdigit(),
                    "the engine isn't cut off",
                )
            client.append("feed", "second")
            began, waiting, seen = time.time(), {f.stdout: name for name, f in followers.items()}, {}
            while waiting and time.time() < began + 75:
                for stream in select.select(list(waiting), [], [], 1)[0]:
                    took = time.time() - began
                    seen[waiting.pop(stream)] = took > 10, f"{stream.readline()[:1]!r} after {took:.1f} s"
            return summary({**seen, **{name: (True, "nothing in 75 s") for name in waiting.values()}})
        finally:
            for follower in followers.values():
                follower.kill()


wrong, saw = main()
verdict(not wrong, saw)

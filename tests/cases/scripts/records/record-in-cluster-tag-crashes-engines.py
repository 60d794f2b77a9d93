"""A token that can only signal (`--signal '*'`) appends one record to a dispatcher's table tag. It is a
table whose one row has a list of parents that is cut short. Right: the append is refused, or else engines
still start and stay up.
"""

import signal

from kit.case import CONTROL, until, verdict
from kit.handlers import Handler
from kit.secured import SecuredCluster, note_tags, refused
from kit.wire import table_piece


def main():
    handler = Handler()
    with SecuredCluster(engines=2, shards=1, functions={"ship/": handler.url}) as c:
        root, signaller = c.client(), c.client(c.token("--signal", "*"))
        tag = "other/table" if CONTROL else note_tags(c)[0] + "/table"
        piece = table_piece(root.tail(), [("ship/1", 3, 1, b"\xffx")])
        refusal = refused(lambda: signaller.append(tag, piece, id="signal/1"))
        for engine in c.engines:
            engine.stop(signal.SIGTERM)
        deaths = []
        for _ in range(3):
            for engine in c.engines:
                engine.start()
            until(lambda: not any(engine.alive() for engine in c.engines), 10)
            deaths += [engine.process.returncode for engine in c.engines if not engine.alive()]
            for engine in c.engines:
                engine.stop(signal.SIGTERM)
            if not deaths:
                break
        last = c.engine.log().strip().splitlines()[-1][-120:]
        return not deaths, (
            f"the append to {tag} was {refusal or 'accepted'}; "
            + (
                f"engines died in {len(deaths)} of 6 starts, with the status {set(deaths)}: {last}"
                if deaths
                else "the engines stayed up"
            )
        )


verdict(*main())

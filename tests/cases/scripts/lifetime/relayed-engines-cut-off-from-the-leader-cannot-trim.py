"""In a cluster with a relay, the engines lose their links to the leading sequencer only. They reach the relay
and a majority of the sequencers. Right: one of them takes a trim within 20 s. --control cuts them off from a
follower.
"""

from kit.case import CONTROL, given, until, verdict
from kit.network import Net

with Net(routed=True, relays=1) as c:
    tail, leader, engines = c.fill("engine0", 5), c.leader(), c.of("engine")
    c.cut(engines, [next(n for n in c.of("sequencer") if n != leader) if CONTROL else leader])
    given(c.serves_within(engines, 20), "the cluster takes no appends")

    def trims(engine):
        return c.http(engine).call("POST", "/v1/trim", before=2, upto=tail, timeout=2)[0] == 200

    trimmed = until(lambda: any(map(trims, engines)), 20)
    verdict(
        trimmed,
        f"{'an' if trimmed else 'in 20 s no'} engine took a trim; status exits with "
        f"{c.cli('status', '--timeout', '2').returncode}, "
        f"/healthz gives {c.http('engine0').get('/healthz')[0]}; "
        f"the leader was {leader} and is {c.leader()}",
    )

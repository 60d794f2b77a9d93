"""The disk of one sequencer of three hangs, and the leader is paused for half a second and then goes on.
Two sequencers are sound and reach each other. Right: they elect a leader, and appends are acknowledged
again within 20 s. --control leaves the disk alone.
"""

import signal
import time

from kit.case import CONTROL, verdict
from kit.network import Net

with Net(own_disks="sequencer") as c:
    c.fill("engine0", 5)
    # The sequencer that campaigns first is the one after the last leader, so each follower gets a try.
    for turn in (1, 2):
        leader, names = c.leader(), c.of("sequencer")
        hung = names[(names.index(leader) + turn) % 3]
        if not CONTROL:
            c.freeze(hung)
        c.fill("engine0", 5)
        term = c.metric(leader, "sequencer_term")
        c.send(leader, signal.SIGSTOP)
        time.sleep(0.5)
        c.send(leader, signal.SIGCONT)
        if not c.serves_within(["engine0"], 20):
            terms = c.metric(leader, "sequencer_term") - term
            c.thaw(hung)
            verdict(
                False,
                f"no append for 20 s while only {hung}'s disk hung, and {terms:.0f} terms went by; "
                f"after the thaw it served in {c.serves_within(['engine0'], 10)} s",
            )
        if not CONTROL:
            c.thaw(hung)
        time.sleep(1)
    verdict(True, "the cluster served again after each pause of its leader")

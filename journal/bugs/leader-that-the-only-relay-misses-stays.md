# A leader that the only relay misses keeps the lead (open)

**Found by** a model that tested the fix of [the lead's move to such a sequencer](lead-moves-to-a-sequencer-that-the-relay-misses.md), with the cuts in the other order.

**Promise.** The cluster keeps working under partial partitions, "among nodes that reach each other".

**How it showed.** The engines reach only the relay and the leader, and then the relay loses the leader. No engine serves for 30 s, though another leader would do (2 of 3 runs, and in the third the lead moved). The control passes.
Since 39796328, engines that reach only one sequencer draw the lead to it, so it needn't have led before.

**Cause** (by reading). `Leader::resign_if_cut_off` finds an heir only among the sequencers that storage loops or engines seek. Here only the relay seeks one, and no engine with a way to storage is heard.

**Previous release.** a4a6fed has it (1 of 1).

**Fix.** None has been tried. A leader that suits no engine could yield to a sequencer that a relay seeks.

**Cost.** None, since nothing was changed.

**Test.** The case of this name, which is expected to fail.

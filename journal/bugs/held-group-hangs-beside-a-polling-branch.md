# A failed TaskGroup never ends beside a branch that keeps making steps (open)

**Found by.** A model that tried to break the latest fixes of workflows, at 439eaaa. The causes are its reading.

**Promise.** docs/protocol/compensations.md: one deferred step at a time goes on while a handler waits for a lock, also in a held group, and "other branches go on".

**Harm.** The group is never told of its failure. The refund is never made, the workflow never ends, and its history grows for ever.

**How often.** Every time (asyncio). It passes without the polling branch.

**Cause.** c319bda let branches outside a held group go on, but `admit_one_of` (`_compensations.py:50-55`) still admits a deferred step only if *all* of the workflow's work is deferred, and `are_unfinished` (line 30) holds the group while there is work anywhere. A branch outside that always has work pending until the group is over blocks both.

**Previous release.** It ends the workflow (`--old`), though without the refund.

**Fix.** None has been tried yet, so there is no cost.

**On paper.** Admit the group's first deferred step once all of its own work is deferred, and other branches have made some steps meanwhile. Admitting it at once makes a needless charge if the lock's holder is outside the group.

**Test.** The case of this name, which is expected to fail.

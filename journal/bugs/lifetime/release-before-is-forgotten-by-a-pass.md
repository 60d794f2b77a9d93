# A held tag's `trimmed_before` goes back (small)

**Found by.** A model that tried to break the fixes of backups, disks and guards, at 439eaaa. The causes are its reading.

**Promise.** "A strong read reflects every release that was acknowledged before it began", and holds.md: "every replica derives the same floor".

**Harm.** Slight. After `release --before 401`, reads fail with `trimmed_before` 401, and some seconds later with 201. A restored copy and its source can differ in that way too, which is how it
showed. No record comes back, and reading on skips nothing, because it happens only if the tag has no record between the two numbers.

**How often.** 2 of 2 directed runs, and once in a random one. The control, with a record to give up, passes.

**Cause.** A hold whose tag has no kept older record leaves no reminder (src/server/storage/holds/holds.cc:37), so a pass that ends below the hold's record doesn't list the tag. The give-up
stands at a point below that record (`add_command`, holds.cc:54). Once `copied_forward` has passed the point, `add_events` no longer finds the command, and no stored hold has it.

**Previous release.** It has it too.

**Fix.** A give-up leaves a reminder at its point, so the pass that goes past it lists the tag and stores the floor.

**Cost.** One more posting for each give-up (reasoned).

**Test.** The case of this name, which failed before the fix.

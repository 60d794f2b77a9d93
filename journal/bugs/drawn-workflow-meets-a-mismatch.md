# A drawn workflow met a mismatch with unchanged code (open)

**Found by.** `test_dispatched_property.Dispatched.test_seed_14`, against the sanitized server on a busy machine, at 0bd3dac7 and d468c0ef.

**Promise.** Unchanged code replays, and every run sees the same outcomes in the same order.

**How it showed.** Twice in about 85 runs, both in a cancelled workflow under asyncio. Once a run failed with `HistoryMismatch`, since the history had `sleep/n11` and the code didn't get there. That sleep follows a
`try` in the losing branch of a race. The other time a run began its round again just after it was given the cancel, which it does only after a mismatch. Whether the workflow would have stayed halted isn't known.

**Cause.** Not traced. The test keeps no history of a failure, so dump the records there first.

**Tried in vain.**

- By reading, the new order of c1ea6bb2 matters only with a marked child or a `TaskGroup`, and this program has neither. That wasn't confirmed: the code before it passed 29 runs, which is too few to tell.
- A replay might match erased signals' tombstones to the wrong sends. With twelve times the erasures, 74 runs against the ordinary server passed. They left out the runs of renamed code.

**Cost.** None, since nothing was changed.

**Test.** That seed, now and then. It isn't marked as expected to fail, since it nearly always passes and guards much else.

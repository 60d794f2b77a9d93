# Holding with every append stopped a restarted cluster

**Found by.** A model acting as a tester.

**How it showed.** One tag had 6 million appends with `hold=True`. After a restart, all storage nodes were at full CPU and silent for 120 s. A trim did the same for 10 s.

**Cause.** Each such append is an event in the index. After a boot or a pass, one lookup read all of the tag's, and began again after each disk read. The estimate of held bytes did that for hundreds of samples in one turn.

**Fix.** One rule covers holds, releases, ends and give-ups. A `HoldFold` applies them in pages of at most 4,096 of a kind, and a tag gets one page in a turn. A busy tag's fold is kept, so the next lookup reads only what is new.
Events that the stored hold reflects aren't read at all, and a fold of 1,024 changes or more is never evicted. No format and no answer changes.

| option | verdict |
| --- | --- |
| Add no event for a hold that only prolongs one. | Stored indexes have those events already, and pairs of holds and releases would still pile up. |
| Read only the newest give-up. | A renewing hold's floor depends on the give-ups before it, and release 0.4.0 filed them at other points. |
| Keep a shortened list of changes, as before. | Each pattern of changes needs its own rule for shortening. |

A temporary build had pages of three, kept every fold, and compared each lookup with the old code. The two never differed in the simulator's random runs.

**Cost.** After a restart, calls that need such a tag's hold wait until its changes since the last pass have been read once. Other tags don't wait.

**Test.** `ABusyHold.*`.

# A signal that is older than 10,000 others counts again

**Found by:** A model acting as tester.

**How it showed:** After 10,500 deposits, checkpoints and a trim, a repeat of the first was taken.

**Why it stayed open in 0.5.0:** Telling every repeat from every new ID takes space that grows with their number. But the manual promises that a workflow with checkpoints can live for ever, and no trim would free that space. At 100 signals a second, the digests alone take 138 MB a day, so a tenant with a quota would at last have all its appends refused.

One fix was built, in blocking Python. A checkpoint appended the digests that it forgot to a second held tag, and each run looked its round's signals up there. The repeat was ignored, and runs were no slower on a busy machine (medians of 106 ms against 144 ms, measured once). But the second tag stayed held after a forced cancel. By reasoning, it would also outlive an erasure, and a run on the SDK of 0.4.0 would count a signal that its twin ignores. Those faults could be mended, and the growth can't, so it was dropped.

A second fix, in TypeScript, kept every digest in the checkpoint, which has none of those three faults. The case passed. In a run of 40,000 deposits the record outgrew its limit, and every run failed. Splitting it would leave each run to read all digests, and each checkpoint to write them, which is the growth that checkpoints are there to end.

An operator who wants that trade can make it: a repeat is also refused for as long as `retention.ids` after the first has been trimmed.

**Fix.** See [chosen-ids](../../chosen-ids.md).

**Test:** The case of this name.

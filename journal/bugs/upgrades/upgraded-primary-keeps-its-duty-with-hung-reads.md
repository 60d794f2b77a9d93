# An upgraded primary kept its duty while its reads hung

**Found by** a model that tried to break [the fix for tags with one hash](../security/token-reaches-tags-outside-its-prefix.md), which had caused it.

**How it showed.** With the forgeable hash, a primary whose reads hung timed out every append to a cold tag, and `status --check` passed.

**Cause.** A primary reports itself stuck when a ruling has waited long for the disk. The check of keys came before every lookup that starts that timer, and didn't start it.

**Fix.** [The line of keys](upgraded-cluster-times-out-appends-to-cold-tags.md), which appends, links and erasures share, has such a timer too.

**Cost.** None.

**Test.** `ColdKeys.APrimaryWhoseReadsHangIsReplaced` in `tests/sim/stories/forged_keys_test.cc`.

# A restore lowers a lock's fence (open)

**Found by.** A model acting as a tester.

**How it showed.** A frozen holder had 43, and after a restore the next one got 3.

**Cause.** A fence is a sequence number, and a restore gives those out again.

**Fix.** None has been built. A backup knows nothing of later fences, and may be restored twice, so only a clock or the operator can supply a higher number. On paper, a restore could record an offset from its time, which engines add. It must keep fences below 2^53, and no engine of 0.4.0 may grant the lock afterwards, so it needs a cluster version.

**Test.** The case of this name in tests/cases, which is expected to fail.

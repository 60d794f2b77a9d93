# A forked child was told that its parent's erasure was not applied

**Found by:** a model testing the C++ and TypeScript clients.

**How it showed:** A `Session` forked while a trim, a release and an erasure waited for their read of the tail. The child was told `not_applied`, and
the parent carried all three out.

**Cause:** The outcome at a fork went by the pending request, which was a read.

**Fix:** That read is marked as preceding a change, so the child is told `unknown`.

**Cost:** None (reasoned).

**Test:** `Fork.AChangeThatStillReadsTheTailIsInDoubtInTheChild` in tests/client/fork_test.cc.

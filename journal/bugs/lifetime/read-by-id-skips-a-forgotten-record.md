# A read by ID skipped a forgotten record in silence

**Found by.** A model acting as a tester.

**How it showed.** It gave an empty page whose `next` lay past the record.

**Cause.** That of [the forgotten key](../state/forgotten-key-applies-a-repeat-again.md).

**Fix.** The same.

**Test.** The same.

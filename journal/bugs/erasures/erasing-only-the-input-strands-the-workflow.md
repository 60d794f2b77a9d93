# Erasing only the input stranded a workflow

**Found by:** a model acting as a tester.

**How it showed:** After an erasure up to a child's input, it could not be read and was never given up, so its parent waited for good.

**Cause:** The erasure was compared with the start's number, which is one past the input's.

**Fix:** Any erasure of a workflow's tag has it called, and the call shows whether its history is whole.

**Test:** `Family.BothEndIfOnlyTheChildsInputIsErased` in tests/dispatcher/stalls_test.cc.

# Open: further tag held before finalizing gets a record twice

**Found by:** a model acting as a tester. This is its report.

The new sentence in docs/promises.md has no condition, but only postings made at version 2 have the further ID. A held record from before is appended again by a repeat, also after finalizing: `[hold, charge, charge]`. Holds can last for ever, so either fill the hashes in, or qualify the promise.

**State:** No fix has been built yet.

**Test:** The case of this name, which is expected to fail.

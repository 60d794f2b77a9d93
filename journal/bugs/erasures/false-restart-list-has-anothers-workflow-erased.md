# A tenant had the operator erase another tenant's workflow

**Found by.** A model acting as a tester.

**How it showed.** A tenant wrote a list of restarts for its own tag that named another's workflow. The erasure of its tag then said to erase that workflow first.

**Cause.** The engine believed any list that said `copied`.

**Fix.** New lists are sealed, and an unsealed one doesn't count against a tag that is whole and has no mark. [The decision](../../sealed-restarts.md) says what remains.

**Cost.** A restart's two records in the list each have a further tag. An erasure that meets an unsealed list makes one more read.

**Test.** `ErasedRestarts.AreNoWholeTagsThatAnUnsealedListNames`.

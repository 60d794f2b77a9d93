# After a trim, a lock with a key's name deleted the key

**Found by.** A model acting as a tester.

**How it showed.** The mistaken name was refused until a trim had taken the key's older records. Then the lock was granted, and after 100 uses the key read as `initial`. And `metalog lock` appended to a plain tag, and held it.

**Cause.** The walk back took `trimmed` for a lost value, though it had passed records of another use. The lock then wrote a value, and released all that preceded it. Showing a lock opened it as a writer does.

**Fix.** A tag that has no value of the kind, and has others' records, is refused however the walk ends. A round whose callers only look writes nothing to a lost object.

**Test.** `ObjectLosses.ATagThatIsInUseIsRefusedAlsoAfterATrim`.

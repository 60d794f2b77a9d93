# A crowd of transactions made a key unreadable for good

**Found by.** A model acting as a tester.

**How it showed.** 24,000 callers ran `transact` on one key. Afterwards `get`, `apply` and `erase` all failed with "the tag is in use, and not as a state", also after a restart.

**Cause.** Each caller that had lost four races appended a `$priority/` record with no condition, and all had read the tag before the first landed. Up to 18,535 followed the value, and the walk back to it gave up after 10,000 records.

**Fix.** An object's own records (priorities, fences and marks) never count toward that limit, which also heals keys that are already so. And an engine has one request for priority on its way for each key and token, so a crowd appends a few.

**Test.** `ObjectLosses.NoNumberOfItsOwnNotesHidesAKey` and `ObjectLosses.ACrowdAsksForPriorityOnlyAFewTimes`.

# 1,024 long delays hold up a short one (open)

**Found by.** A model acting as a tester.

**How it showed.** Behind that many reminders for next week, a job with a delay of a second wasn't delivered.

**Cause.** All delayed jobs share one lane, which opens at most 1,024.

**Fix.** None has been built. On paper, a full lane could split by the length of its delays, so that a job waits only behind similar ones. That needs a new format of the queue's value, behind a cluster version. Copying a due job to the other lane needs none, but each take would then search the whole backlog.

**Test.** The case of this name in tests/cases, which is expected to fail.

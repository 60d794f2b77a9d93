# 1,024 long delays held up a short one

**Found by.** A model acting as a tester.

**How it showed.** Behind that many reminders for next week, a job with a delay of a second wasn't delivered.

**Cause.** All delayed jobs shared one lane, which opens at most 1,024.

**Fix.** A lane has a range of delays. When it is full, it hands the delays below a power of two to a new lane, which begins at the same cursor. So no job waits for room behind one whose delay is over twice its own. Lanes merge again once they have room, and a value with two lanes is stored as before. Splitting needs cluster version 2.

These were dropped on paper:
- A fixed lane for each power of two. Every take of every queue would read the items two dozen times.
- Copying a due job to the lane without delays. Each take would search the whole backlog.

Erased jobs also kept a lane full until they were due. A full lane now drops them.

**Cost.** While a lane is full, each take reads one more item. Each further lane reads all items once more, and adds up to 30 KB to the value.

**Test.** The stories `Delays` in tests/objects.

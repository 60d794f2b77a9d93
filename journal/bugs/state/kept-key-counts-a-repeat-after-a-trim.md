# A key counted a repeat that came after a trim and the window of IDs

**Found by.** A model acting as a tester.

**How it showed.** A delivery of 5 was repeated by a new call, with no `after`, and made a stock of 10.

**Cause.** An operation's ID lasts as long as an append's, as the manual says. Its record had been trimmed, and the window had passed.

**Why it stayed open in 0.5.0.** No fix is possible with bounded space. A new call with an old ID differs from one with a new ID only in the ID. To tell them apart without ever refusing a new one, a key must keep at least a bit for each operation that it has had, so a counter would grow for ever, and no trim could free it. Keeping the newest IDs' digests with the state would pass this case, which has 200 operations in between, and fail with a few more. The caller can supply what is missing, as `after`, and the manual now says how. `context.apply` does so itself.

**Second reading.** A model that wrote none of this tried to refute it, on paper, and it stands. Two different sets of past IDs that leave the same state need different answers to some call, so n operations need at least n bits.
There are two ways around it. The held file could keep each operation's ID for as long as the key lives, but at 53 bytes each, a counter with 100 operations a second would grow by 450 MB a day, and only deleting it would help.
Or a key that has lost records could refuse every ID that comes without `after`, which would refuse the new operations of programs that follow the manual.

**Tried, and dropped.** With keys that release none of their records, the case passed. But one counter then filled a quota of 2 MiB after 11,777 operations, and no trim freed it. Without that change, it did all 30,000.

**Fix.** See [chosen-ids](../../chosen-ids.md).

**Test.** The case of this name in tests/cases.

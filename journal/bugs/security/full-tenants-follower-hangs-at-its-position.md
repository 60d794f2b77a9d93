# A full tenant's follower hung after its first page

**Found by.** A model acting as a tester.

**How it showed.** A tenant over its quota started a follower with a position. It got 1,000 of 3,500 records, and then nothing, with no error.

**Cause.** The save timed out, which counts as an outage, so it was repeated for ever before the next read.

**Fix.** After a save has timed out, the follower reads on, and tries again after each page, for a second. A first fix did so only after `disk_full`, and failed: the engine retries the append itself, so the caller sees `unavailable`. Raising the error would stop the very reader that trims wait for.

**Cost.** The first try waits for the client's timeout, and a crash repeats all that wasn't saved.

**Test.** The case of this name in tests/cases.

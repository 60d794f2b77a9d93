# A keyed limit flooded the log with heartbeats

**Found by:** a model acting as a tester.

**How it showed:** 3,000 workflows each ran one step of 3 s under `customer/KEY`, about 900 at once, with two engines. In 19 s the dispatchers appended 34 MB, and the workflows 1.1 MB.

**Cause:** Each new key makes an early beat, and each beat repeated the bid of every open key.

**Fix:** From cluster version 2 on, a beat with more than four bids has only the changed ones, and names the beat on which it builds. A reader whose last beat of that member is another one treats its bids as unknown, so it takes no further place, and asks for all of them.
That one rule covers a newcomer, a trim, a member that was dropped, and a beat that lands after it was given up. An engine also opens no gate beyond 10,000 bids, so that a full beat fits into a record.

That alone left 1.1 MB against 1.2 MB, in 2,900 beats. So an engine with more than 32 bids also batches a steady flow of new keys, which can delay a key's first call by 50 ms.

**Rejected:** Only batching. The regular beats alone outweighed the workflows.

**Test:** The `ManyKeys` tests in tests/dispatcher/limits_test.cc. The random tests also shorten beats from the first bid on.

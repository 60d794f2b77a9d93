# The benchmark's test failed on a fast machine

**Found by** CI, where `OtherJobs.PassATruthfulCluster` failed once. It had passed on slower and busier machines.

**How it showed.** Every scan timed out with "the peer doesn't speak Metalog's binary protocol".

**Cause.** The fault was the test's fake cluster's, and not the product's. It ended a page only at the read's limit, which for a scan is 100,000 records. An engine also ends it after 4 MiB.
The scan reads what three timed jobs of 0.3 s have left. Where they made over about 55,000 records, the page passed the 16 MiB of a message, and the client rightly refused it.

So a test can depend on speed in either direction, and [stalling it](../../tests-under-stalls.md) shows only one.

**Fix.** The fake ends its pages as an engine does. The failing test is unchanged.

**Cost.** None.

**Test.** `OtherJobs.ScanALogThatNoMessageCouldHold` fills 70,000 records at any speed. Without the fix it fails with the same message.

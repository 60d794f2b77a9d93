# A deleted queue delivered its done jobs again through a second engine

**Found by.** A model that read [an earlier fix](../security/signal-token-deletes-untaken-jobs.md).

**How it showed.** Twenty jobs were acknowledged through one engine. Just after a release and a trim, another delivered them all. A second tester showed that one such early `take` revived them for good.

**Cause.** Only the first engine knew the deleted value's number, and its next measurement had yet to release the items.

**Fix.** A round that finds items between the last value that its engine saw and the trimmed tag's last number waits for that measurement. So that number can delay jobs, but never delete them.

**Cost.** That one `take` lasts six seconds.

**Test.** `ObjectLosses.ADeletedQueueDeliversOnlyLaterJobs`.

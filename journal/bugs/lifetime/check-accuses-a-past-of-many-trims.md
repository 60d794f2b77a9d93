# `metalog check --partial` accused two records from before its history

**Found by.** The project's own case `check-accuses-a-correct-cluster`, which failed now and then.

**How it showed.** After `metalog record --keep 200`, a second recording on the same cluster was told "records 707 and 2859 have the same home tag and request ID". In a loop on one core,
15 of 40 runs did so. Each time the two histories, checked together and without `--partial`, had no breach. So the cluster was right: the first recording had trimmed the
earlier record before its ID was used again, and a held further tag kept it readable for the second.

**Cause.** The checker stood in for the unknown past with one trim, at the tail where the history began. A trim can't be ordered before the log has reached its point, so that one
couldn't lie between two records of the past. The real past had many trims.

**Fix.** The past's trims and forgettings have no lower bound on their place in the log. That also ends the same mistake for a tag that was new twice in the past.

**Cost.** None to the servers. `--partial` can't see a second record if both were made before its history began, which it never could have known.

**Test.** `Partial.AllowsATrimBetweenTwoRecordsOfThePast`, seen to fail without the fix. It also shows that two such records within the history are still a breach. The fixed checker passed
the saved histories, and 120 fresh runs of the loop.

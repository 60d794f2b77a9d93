# A repeated backup with a low rate gave up

**Found by.** a model testing the operator's tools.

**How it showed.** With 64 shards, records of 512 KiB and 5 new bytes to copy, `backup --rate 128KiB` failed after 61 s, saying that no replica gave its log. So did every later run.

**Cause.** A backup probes each shard for its base with a pull of no bytes, and a replica answered that with a whole batch. The batches were dropped, but charged to the rate, and the wait for the rate counted as a lack of progress.

**Fix.** A replica sends a backup no batch for such a pull, and an answer without batches costs only its size. The timeout begins when the wait for the rate ends. The shards also [line up](backup-fetches-seven-times.md), so their first requests keep to the rate too.

**Cost.** None known. Measured: the case takes under a second.

**Test.** `BackupLoad.ARepeatedOneFetchesNoOldBatch`, `AWaitForTheRateIsNoLackOfProgress` and `ManyShardsKeepToTheRate`.

# A busy cluster's backup never caught up

**Found by:** A model that wrote none of the product, on the real programs of 0.6.0.

**How it showed:** At 4,000 records of 2.5 kB a second, the lag stayed between 9 and 23 s after an outage of 10 s.

**Cause:** A stream that was behind was paced at three times the log's growth for each source. Replicas that were never asked counted as sources, so that came to once the growth.

**Fix:** Streams have no pace, unless `--rate` gives one. A single backup counts only the sources that it asks.

**Cost:** Appends are slower during a full copy. See [copies](../../copies.md).

**Test:** `Continuous.KeepsToNoRateButAFixedOne`, and the case `backup-never-catches-up-after-an-outage`.

# Forgettings fill the sequencers' disks

**Found by.** a model acting as a tester.

**How it showed.** With 4,096 shards, 730 forgettings stopped sequencers that had 40 MiB of disk.

**Cause.** That of [the same with 200 shards](forgettings-outgrow-the-sequencers-disks.md).

**Fix.** The same.

**Test.** `ManyForgettingsAndShards.AddLittleToTheMetalogsSnapshot`.

# A held tag's old records couldn't be erased

**Found by.** A model acting as a tester.

**How it showed.** Once a trim had passed a later record of a held tag, `erase --upto N` always failed with `conflict`.

**Cause.** A spared record was named by its ID and its batch or attempt, which a held copy has lost. It must be named, since a replica that lags, a link or a backup may have it only in a log.

**Fix.** From cluster version 2 on, a held copy is spared by a digest of its ID and data. That also spares an older entry with the same ID and data, whose bytes stay on the disk anyway.

**Rejected.** Letting the erasure cover the later records in the logs, once they are copied, needs no list. But a replica that was down, or a backup, would then lose them.

**What remains.** The call is refused if trims have passed more than 16,384 of the later records, or if the tag has lost one of them.

**Test.** `ErasingAPart.LeavesHeldRecordsThatATrimHasPassed` and `ErasingAPart.IsRefusedIfAHeldTagHasGivenUpALaterRecord`.

# An erasure during a backup is half restored (open)

**Found by:** a model testing backups. It restored backups that were taken under load, and compared each tag's records with a scan.

**Promise:** A backup is a consistent copy, and all readers see the same records.

**How it showed:** A tag with ten records was erased while a backup was copying. In the restored cluster, the first six had their data and the
last four were tombstones. Reads by the records' further tags had the data of three, four or six. A read of the tag gave six records, and then
said that its records up to the last were erased. The commits a4a6fed and 2cda94a do the same. Erasing the tag again mends it.

**Cause:** A backup takes its cut once it has the markers, and copies the logs afterwards. The replicas, and `ShardCopy::take_batches` too, redact each batch by the
newest erasures that they know. The pieces that were written earlier are redacted only by those of the cut, and the manifest has only those. So a later erasure
reaches what had yet to be copied, which differs from shard to shard, and the restored metalog doesn't know of it.

**Fix:** None was tried. The backup can't copy the data instead, because the replicas may have purged it. It could take a later cut, but each new erasure makes it read
the folder again, so steady erasures might keep it from ending. Or the manifest could list the later erasures, for a restore to apply up to the cut. Their
boundaries would have to be moved back to the cut, since the restored shards use those epochs and offsets again.

**Cost:** None, since nothing was changed.

**Test:** The case of this name, which is expected to fail.

# An erasure during a backup is half restored

**Found by:** a model testing backups. It restored backups that were taken under load, and compared each tag's records with a scan.

**Promise:** A backup is a consistent copy, and all readers see the same records.

**How it showed:** A tag with ten records was erased while a backup was copying. In the restored cluster, the first six had their data and the
last four were tombstones. Reads by the records' further tags had the data of three, four or six. A read of the tag gave six records, and then
said that its records up to the last were erased. The commits a4a6fed and 2cda94a do the same. Erasing the tag again mends it.

**Cause:** A backup takes its cut once it has the markers, and copies the logs afterwards. The replicas, and `ShardCopy::take_batches` too, redact each batch by the
newest erasures that they know. The pieces that were written earlier are redacted only by those of the cut, and the manifest has only those. So a later erasure
reaches what had yet to be copied, which differs from shard to shard, and the restored metalog doesn't know of it.

**Fix:** The backup can't copy the data instead, because the replicas may have purged it. So the manifest lists the erasures past the cut, and a restore orders them.

- A replica may redact by an erasure that the backup has yet to hear of. So the backup fences again after its last piece, and lists all erasures up to there.
- `upto` is moved back to the cut's tail, and the boundary to the start of the restore's epoch. The restored shards use the later numbers, epochs and offsets again.
- The pieces still vouch only for the cut's erasures, so the restored loops purge the rest, and the next backup redacts the folder.
- A backup that was cut off from the sequencers may get a snapshot that no longer lists such an erasure. It then takes a later cut.
- An idle cluster can have two backups with one cut, of which only the second has an erasure. A cluster that was restored from the first may add to the second's folder. So a backup
  copies all again unless the cluster has the listed erasures. The restore's incarnation depends on the list too, so hosts that mix the two backups are noticed.

A later cut for each erasure was rejected without a try: each makes the backup read the folder again, so steady erasures might keep it from ending.
A folder that an older version filled has no list, and is restored as before until its next backup.

**Cost:** Reasoned, not measured. A backup needs the sequencers once more at its end, and the manifest grows by about 50 bytes for each erasure during the copying. A cluster that is restored from such a backup begins with a purge.
It has the erasure, but not the appends between the cut and the erasure.

**Test:** The case of this name, and `tests/backup/erasing_test.cc`, where eight of ten stories fail without the fix. The check of every restore in `tests/backup/true_log.cc` had allowed each record of such
a tag to be erased or not. It now allows one answer.

# A purge during a rebuild loses held records

**Found by.** a model testing the core, by reading on from [the loss of released IDs](purge-during-a-rebuild-drops-released-ids.md). A script then showed it.

**How it showed.** A tag was released, and held again before a trim had passed the release. A replica was rebuilt from a peer that was just acting on that trim, and another tag was erased meanwhile.
Once the new replica was the primary, the held tag read as `trimmed`, and its older records were gone. `metalog status` called every replica healthy.

**Cause.** `Holds::begin_copying_forward` raises `HoldPoints::decided` when a pass begins, and a peer hands those points out with a file that the pass hasn't reached. The new replica's purge rewrote that file before
it had pulled the log (`ForwardCopier::tend_file`). If it had the release by then, and not yet the later hold, `Pass::plan` took the hold for ended by `decided`, and kept only the IDs. The later hold then began anew, at its own trim point.

The script keeps the peers within their pass by hanging their disks. A long pass should do the same, or one that was given up.

**Fix.** A pass applies a tag's events to its stored hold only if the log has reached the file: it has all that was ordered before the trim `decided` (`ForwardCopier::log_has_reached_file`), and the stored hold's
newest record. Otherwise the pass keeps the hold as it is stored, and still redacts, mends and moves its records. Both tests go by what a checkpoint has already, so they hold after a restart or a restore, and no format changed.
A copy that an unfinished pass has cut down to its ID stays so, though the stored hold still claims its data. Without that, such a pass would try to read the data for ever. No test reaches this.

The other users of the file's points were read, and left alone. Reads, admission and the skipping of passes wait for the newest trim, the log is freed only below what the file reflects, and a peer's file is handed on unchanged.

**Rejected.** Both by reasoning, and neither was built.

| way | why not |
| --- | --- |
| No rewrite or shift until the replica has caught up. | A replica that lags on a full disk may never do so, and the purge would wait with it. It also leaves the fault in copying forward. |
| Remember that the file is a peer's. | A restart forgets that, unless the checkpoint's format changes. |

**Cost.** Reasoned: a rewrite by a replica that lags keeps the records that were released since the last pass, until a later pass drops them. Nothing waits.

**Test.** The case of this name, and `FileFromAPass.APurgeKeepsATagWhoseReleaseIsUndoneFurtherOn`, which fails without the fix. Its purge must end while the log is withheld.

# A restore in place brought erased data back

**Found by:** a model acting as a tester.

**How it showed:** A person's tag was erased after the backup. After a restore on the same disks, the address could be read again, and nothing named the tag.

**Cause:** A restore read only the backup.

**Fix:** Each host reads its sequencers' old metalogs, and writes their later erasures after the restored snapshot, as one uncommitted entry each. The first election needs every sequencer and takes the longest log, so one host's old folder is enough.
The command says how many it repeats. It warns unless most of the sequencers still had the whole list, since only then must one of them have each erasure.

These other ways were weighed, and not built:

| option | why not |
| --- | --- |
| Put the erasures into the restored snapshot. | Every host must compute the same snapshot. A host with no sequencer, or with one that lagged, couldn't join. |
| Print the tags. | The metalog has only their hashes. |
| Keep them in a file for the first leader to order. | It needs a format, the leader may be a host without the file, and reads would come first. |

**What remains:** The metalog lists only the newest 16,384 purged erasures, and new hosts have no old metalog. The command warns in both cases. It also warns if [the old metalog lacks its end](../erasures/shortened-metalog-hides-later-erasures.md). A restore in place no longer undoes a mistaken erasure, though one into empty folders does.

**What it broke:** `restore-under-steady-erasures-lacks-an-append` restored in place, and demanded that each person has an address. But a later correction's append is lost with the rest of the log, while its erasure is now repeated. The two cases can't both hold there, and the erasure wins.
That case is about the backup's own cut, so it now restores onto empty disks.

**Test:** `LaterErasures.*` and its neighbours in `tests/backup/later_erasures_test.cc`, and `test_a_restore_in_place_repeats_later_erasures_and_one_elsewhere_warns`.

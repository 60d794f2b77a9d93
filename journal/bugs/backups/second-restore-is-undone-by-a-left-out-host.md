# A left-out host undid a second restore from the same backup

**Found by:** a model testing the operator's tools.

**How it showed:** A cluster was restored, and then a mistaken trim took the records again. All nodes were stopped, and two hosts of three were restored from the
same backup, with the same file. After the start, `status --check` passed and no node halted, but the log had the later appends and the trim. Restoring the third host
didn't help, since the other two had taken that history over. The next backup into the folder dropped the only copy of the trimmed records.

**Cause:** Hosts restore alone, so a restore's entries depend only on the backup and the configuration, and both restores wrote the same metalog. The left-out
sequencer's continued that one. So the restored sequencers passed for old disks of the running history, and elected it.

**Fix:** A restore is followed by an election by all, which commits nothing until every sequencer has synced its entries. So a sequencer whose log still ends with
the restore can't merely lag behind one that has committed a later incarnation: it has been restored again. It now takes that one for another history, as after a first
restore. It gives no vote, `status` says why, and it halts if such a leader addresses it. Nothing new is stored or sent.

A left-out sequencer that never learnt of that commit can still be elected. Its log then has no cut or trim past the restore.

If no sequencer that is still a member is among the restored nodes, [the restore is still undone](second-restore-without-a-sequencer-is-undone.md).

**Cost:** A sequencer whose folder goes back to just what the restore wrote no longer catches up by itself. It halts, or after a stop of all keeps the others from
electing, until the operator moves its folder aside (run in simulation). That takes restoring it after the cluster has started, or a copy of its folder from before that
start. Damage to its first writes [did it too](flipped-bit-stops-a-restored-cluster.md).

**Tried in vain:** All on paper.
- A random ID for each restore, or a count of the restores in a folder: the hosts would disagree, and one that is restored twice couldn't join.
- Asking whether the sequencer has voted since the restore: any peer can raise its term before the left-out one is heard.
- Refusing only the vote, and following a leader that the others have: a restore of one host after another, with the rest running, would be undone without a word.

**Test:** `SecondRestore` in tests/backup/second_restore_test.cc, and the case of this name. `FirstStartAfterARestore` cuts the power all through the first election, where the rule must not apply.

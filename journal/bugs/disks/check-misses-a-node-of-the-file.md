# `status --check` missed a node that was never added

**Found by:** a model testing the operator's tools.

**How it showed:** A storage node was in every sequencer's file, was down and was no member, and the cluster was `Healthy.`

**Cause:** Only the file's engines were compared with what runs.

**Fix:** The status names each node of the leader's file that this sequencer has never seen as a member. Plainly comparing the file with the members would be wrong: after `member remove`, the check would fail until all sequencers had restarted, since they read their files only once.

**Cost:** None.

**Test:** `Status.NamesANodeOfTheFileThatWasNeverAddedButNotOneThatWasRemoved` in tests/sequencer/files_and_status_test.cc.

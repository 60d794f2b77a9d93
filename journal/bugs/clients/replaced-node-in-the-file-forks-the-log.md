# A replaced node that the file still lists lets the log fork

**Found by.** A model that tried to break the fixes of members and health, at 439eaaa. The causes are its reading.

**Promise broken.** 1, 2 and 3, with one old sequencer of three and one old replica of three.

**Harm.** 30 was acknowledged. Then the tail is 10, an append is acknowledged as 11, and a sound storage node halts.

**Not the known issue.** That needs the sequencer's *file* from before the growth. Here it has the newest file, with all three sequencers. The row "replace a node" of
docs/operations.md never says to take the old node out of the file (only "remove a node" does), and no command or check asks for it.

**How often.** 2 of 2. The control, whose file has dropped storage1, is right.

**Cause.** a865e33, src/server/sequencer/raft/consent.cc:19-24: it doubts only replicas that the file lacks. The file here also has sequencers and a storage node (storage3)
that the disk lacks, and that is ignored. When `may_have_grown`, it could ask the file's other sequencers, or all replicas.

**Previous release.** a4a6fed forks too (1 of 1).

**Fix.** If its file names sequencers that its disk lacks, a sequencer needs the consent of every storage loop of that file. The file's own new nodes have seen the newer metalog, and refuse. This replaces the rule that only the file's replicas count. The manual now says to take a replaced node out of the file.

**Cost.** With a sequencer in the file that was removed or never added, a restart waits for every storage node of the file, or until the file is corrected. Its health check says so (run).

**Test.** `OneSequencer.GetsNoConsentFromAReplacedNodeThatItsFileStillLists`, and the case of this name.

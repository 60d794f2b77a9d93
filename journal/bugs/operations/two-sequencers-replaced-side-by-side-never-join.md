# Two sequencers that are added side by side shut each other out

**Found by.** A model that tried to break the fixes of members and health, at 439eaaa. The causes are its reading.

**Promise broken.** docs/operations.md, of `member replace`: "If several are dead, run their commands side by side."

**Harm.** Both commands print "Waiting for sequencerN to start and catch up..." though both nodes are up. Five sequencers with two dead stay one fault from a stop.
Growing from one to three with two `member add` at once does the same. It ends only when the commands' 200 ms beats happen to meet, or one is interrupted.

**How often.** Both still waited after 25 s in 5 of 7 runs, with the commands begun 0.1 s apart. Begun in the same instant they usually get through. The control is right (2 of 2).

**Cause.** src/server/sequencer/raft/followers.cc:31-35: there is room for one invited joiner. Each poll (admin.cc:203) throws the other's progress out, and then looks at its own fresh entry.

**Previous release.** a4a6fed has it (2 of 3).

**Fix.** The leader keeps up to eight invitations. They still join one at a time.

**Cost.** The leader replicates to each invited sequencer until the members next change (reasoned).

**Test.** `Sequencers.SeveralAreAddedSideBySide`, and the case of this name.

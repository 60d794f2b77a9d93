# Each start without storage lengthened the votes

**Found by:** a model, since the story `ManyStarts.*` took 110 s in place of 3 s.

**How it showed:** While all storage nodes were down, each restart of all sequencers made the next election slower.

**Cause:** A sequencer saved its commit only together with a new entry, and a leader that awaits its witnesses proposes none. So every start left more entries that seemed uncommitted, and votes carry those.

**Fix:** A sequencer also writes when its commit enters a new term. That is at most one more write for each election.

**Test:** `ManyStarts.DoNotLengthenTheVotesWhileStorageIsDown`.

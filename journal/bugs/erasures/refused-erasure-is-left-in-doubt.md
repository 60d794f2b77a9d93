# A refused erasure said that it might have taken effect

**Found by:** A model acting as an operator.

**How it showed:** On a healthy cluster, an `erase --upto` that was too old failed with `conflict` and the outcome `unknown`.

**Cause:** The engine sent each command to every sequencer, and a refusal speaks only for the copy that met it.

**Fix:** An erasure's first copy goes to the leader alone, and its `conflict` has the outcome `not_applied`. The outcome rightly stays `unknown` if there are further copies: after a repeat, which comes at 100 ms, or from an engine that follows a relay.

**Cost:** An erasure that is sent just as the leader changes may wait for its repeat.

**Test:** `Erasing.ARefusalIsInDoubtOnlyIfAnotherCopyIsOnItsWay`.

# A second standby was promoted unasked

**Found by:** A model that wrote none of the product, on the real programs of 0.6.0.

**How it showed:** Two standbys had the same file. Promoting one made both commands end with success.

**Cause:** A decision named a site only by its plan.

**Fix:** `promote` leaves a ticket in one sequencer's folder, and the decision names that sequencer. It finishes only with the ticket, and a restored cluster needs all its sequencers.

**Cost:** `promote` must run on a host with a sequencer.

**Test:** The case `second-standby-is-promoted-unasked`. `Owners.SecondStandbyWithTheSameFileNeverStarts` checks only that the decision names the ticket, since the simulator has no such file.

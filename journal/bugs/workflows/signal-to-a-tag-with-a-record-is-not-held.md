# A signal to a tag that had a record wasn't held

**Found by:** a model testing workflows.

**How it showed:** An order named a shipment's tag as a further tag. A payment's signal was accepted, a trim took it, and the shipment then couldn't
start.

**Cause:** A signal is appended with "hold if new", which held only a tag that had no record at all.

**Fix:** The primary holds the tag for a `signal/` record whenever it is unheld and has no `input`. The checker allows for that.

**Cost:** One more lookup by ID for a signal to an unheld tag (reasoned).

**Test:** `Requests.ASignalHoldsATagThatHasOtherRecordsUnlessItsWorkflowHasBegunWithoutAHold` in tests/dispatcher/requests_test.cc.

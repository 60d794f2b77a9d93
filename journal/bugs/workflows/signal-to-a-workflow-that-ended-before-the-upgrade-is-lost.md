# A signal to a workflow that had ended before the upgrade was lost

**Found by:** A model that wrote none of the product, with the case `signal-to-a-workflow-that-ended-before-the-upgrade-is-lost`.

**How it showed:** A workflow ended on 0.5.0, and was trimmed after the upgrade. A plain append with the ID `signal/2` was then acknowledged.

**Cause:** Only [the second of two markers](plain-tag-refuses-signal-ids.md) refused a plain signal, and before cluster version 3 a workflow left only the first.

**Fix:** In a cluster that was founded before version 3, the first marker refuses it too. Going by the marker's number would be exact, but the metalog doesn't have the number at which the version was raised, and can't learn it afterwards.

**Cost:** In such a cluster, a plain tag that has lost a record with the ID `input` or `result` refuses IDs that begin with `signal/`, until it is forgotten. That is an error for the sender, where the other choice is a loss in silence.

**Test:** `PlainSignalsAfterAnUpgrade.AreRefusedThoughTheirWorkflowEndedBeforeIt`.

# A workflow that was handed over refunded before its charge

**Found by:** A model testing the SDKs on real processes.

**How it showed:** A script's `run` was in a slow charge. An operator cancelled the workflow and handed it over with `start`. The cluster's run refunded, and the charge landed afterwards. The same happened when the start came first.

**Cause:** A run ruled twins out by the call's `overlap_ms`, and the dispatcher knows only its own calls.

**Fix:** A call counts as alone only if the history shows no other runner. A start without a nonce is a handover, and `run` on a started workflow first appends `own_run`. Such a run also records its answer in `twins/N`, so it calls no step that a call is stopping.

**Cost:** One append in each round for `run` on a started workflow. An earlier release's command line wrote starts without a nonce, so a cancel of those workflows calls a pending step, as after a takeover. An earlier SDK's `run` on a started workflow stays unseen. Reasoned.

**Test:** The case of this name, and `tests/sdk/test_workflow_twins.py`.

# A forced cancel released a held tag that was no workflow

**Found by:** a model reviewing the proposed fixes.

**How it showed:** A held tag had given up its oldest record, and a trim had taken it. `workflows cancel --force` of it succeeded and ended the hold,
so the next trim took the rest.

**Cause:** Any tag that has lost records looked like a workflow whose history is gone. That path also skipped the check of `upto`. Likewise any record
with the request ID `input` or `checkpoint` made its tag a workflow.

**Fix:** A cancel needs evidence: one of the system's own notes, an input or checkpoint in the SDKs' form, or an erased `input`. Its number is checked
against `upto`. A checkpoint must have a `round`.

**Cost:** A workflow that has lost all of those can't be force-cancelled. The dispatcher gives it up by itself if it knows of it, and `metalog
release` ends its hold.

**Test:** `Forgeries.AForcedCancellationReleasesNoTagThatIsNoWorkflow` in tests/dispatcher/forgeries_test.cc.

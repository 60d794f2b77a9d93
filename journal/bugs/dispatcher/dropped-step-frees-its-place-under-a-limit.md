# A dropped step freed its place under a limit

**Found by:** a model acting as a tester.

**How it showed:** TypeScript workflows raced a limited step against a deadline. The carrier had four calls at once under a limit of one.

**Cause:** The run answered while the dropped call went on, and the answer freed the place. The dispatcher also closed any call a second after the log showed its run's end, as after a forced cancel.

**Fix:** The answer and the run's end are now two things. The run records its suspension or result at once, and the dispatcher goes on with the workflow from that note. The handler answers only when its limited calls have ended, and the place stays taken until then. Python already cancels such a call and awaits it.

**Rejected:** Letting the run itself wait. The workflow's fallback would wait too, which defeats its deadline.

**Cost:** If the answer to a limited call is lost without a trace, its place stays taken until the timeout, and not for a second. A dropped call also keeps one of its function's places.

**Test:** `Limited.APlaceOutlastsItsRunUntilTheAnswerAndTheWorkflowGoesOn`, and `test_the_answer_waits_for_a_dropped_call_and_the_result_does_not` in tests/sdk/test_workflow_limits.py.

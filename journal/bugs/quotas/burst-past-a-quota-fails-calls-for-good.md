# A burst past a rate quota failed a quarter of all later calls

**Found by.** A model acting as a tester.

**How it showed.** A client with three endpoints made 300 appends a second for 6 s, under a quota of 100, and then 70. Minutes later, a quarter still timed out.

**Cause.** Each refusal made it distrust that engine, and each distrust brought a trial, which the quota charged. The trials took half of the quota.

**Fix.** In all three clients, an engine that has served a call within the silence limit is busy, and not broken, if it says `overloaded`. The client repeats the call there, with no trial.

**Test.** `test_an_engine_that_serves_some_calls_and_has_no_room_for_others_is_not_left` in tests/sdk/test_leaving_engines.py. It covers Python and TypeScript.

# Two runs disagreed about a sleep that ran out after a cancel

**Found by:** `sdk.dispatched_property` in CI, once, with seed 10. No release had this.

**How it showed:** Two signals raced a sleep of 10 ms, which led to a wait. One run's code saw the sleep win, and the other's a signal. With the signals' appends delayed by up to 40 ms, the same workflow failed in the same way within a few runs (measured on a busy machine).

**Cause:** The workflow had been cancelled, and the sleep ran out while the signals were being sent. Since c491e46d such a sleep's end is [tried](../../rules-of-the-replay.md#sleeps), and it was taken back since the wait followed. The test's driver forgets a replay when its round begins again. But this run was late, and suspended first. A crash, or a twin that ends the round, has the same effect. The history and the result were right.

**Fix:** A sleep that leads to a wait which the cancel stops now ends for good. A replay that is taken back used to go on getting outcomes while its calls finished, by which it could drop a step. It now gets none.

**Test:** `test_a_sleep_that_leads_to_what_the_cancel_stops_ends_for_good` and `test_a_replay_that_is_taken_back_records_nothing_and_sees_nothing_more`, which both fail without the fix.

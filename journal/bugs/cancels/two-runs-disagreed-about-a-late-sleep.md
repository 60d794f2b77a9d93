# Two runs disagreed about a sleep that ran out after a cancel

**Found by:** `sdk.dispatched_property` in CI, once, with seed 10. No release had this.

**How it showed:** Two signals raced a sleep of 10 ms, which led to a wait. One run's code saw the sleep win, and the other's a signal. With the signals' appends delayed by up to 40 ms, the same workflow failed in the same way within a few runs (measured on a busy machine).

**Cause:** The workflow had been cancelled, and the sleep ran out while the signals were being sent. Since c491e46d such a sleep's end is [tried](../../rules-of-the-replay.md#sleeps), and it was taken back since the wait followed. The test's driver forgets a replay when its round begins again. But this run was late, and suspended first. A crash, or a twin that ends the round, has the same effect. The history and the result were right.

**Fix:** A sleep that leads to a wait which the cancel stops now ends for good. A replay that is taken back used to go on getting outcomes while its calls finished, by which it could drop a step. It now gets none.

A sleep that leads to a plain step must still be taken back, so the test was wrong too. It now leaves out a last sleep that ran out after the cancel and led on, and compares the rest of such replays, which it used to drop whole.

The delayed signals then showed a second bug, in seed 11. A patch that was asked for upon a tried end was true in the first run. In a later run the history had gone on without it, so it was false, the old path failed, and the cancel waited for good. Asking for such a patch now makes the sleep lead on. At first any patch did, which [lost a refund](patch-after-a-paced-charge-loses-its-refund.md).

**Test:** `test_a_sleep_that_leads_to_what_the_cancel_stops_ends_for_good`, `test_a_replay_that_is_taken_back_records_nothing_and_sees_nothing_more` and `test_a_sleep_that_leads_to_a_patch_is_interrupted_in_every_run`, which all fail without their fixes.

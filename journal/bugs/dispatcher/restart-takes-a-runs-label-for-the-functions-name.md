# A restart took a run's label for its function's name

**Found by.** A model acting as a tester.

**How it showed.** A workflow that `run` had begun with a name was handed over to the cluster, failed at its first step, and was restarted. The copy never ran, since its function had another name.

**Cause.** A copy has its input and its start in one batch, so the SDKs took the label for a start's `--name`.

**Fix.** Both SDKs skip that check for a restart's copy, whose original had got under way with its function.

**Test.** `test_the_name_that_a_run_gave_is_not_taken_for_the_functions` in each SDK, and the case of this name.

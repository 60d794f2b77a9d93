# `metalog bench --burst-rate` ended with 0 whatever had failed

**Found by.** A model that read the code.

**How it showed.** With a token that may not append, every step failed, and the command succeeded.

**Cause.** A flood is meant to time calls out, and the rule for that covered all errors.

**Fix.** Only `overloaded` and `unavailable` are results of a burst, or of an open-ended run.

**Test.** `test_only_timeouts_are_results_of_a_burst` in tests/commands/test_bench.py.

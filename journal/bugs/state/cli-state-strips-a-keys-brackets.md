# The command line read a name in brackets as a list

**Found by:** a model testing the operator's tools.

**How it showed:** `metalog state '[leeds]'` showed the key `leeds`. Every option that may be repeated did the same, such as `--also`.

**Cause:** CLI11 splits such words.

**Fix:** They get the guard that other words with a meaning to CLI11 have, for all commands in one place.

**Cost:** None.

**Test:** `test_brackets_are_no_list` in tests/commands/test_records.py.

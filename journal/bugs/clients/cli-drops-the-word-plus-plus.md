# The command line dropped the word `++`

**Found by.** a model testing the clients.

**How it showed.** `metalog append votes ++` appended standard input, and `metalog read ++` printed the whole log.

**Cause.** CLI11 takes `++` for the end of a subcommand.

**Fix.** The word is guarded as [an empty value](cli-empty-id-swallows-next-word.md) is, and so is a plain value everywhere.

**Cost.** None.

**Test.** `test_two_plus_signs_are_a_value` in `tests/commands/test_records.py`.

# `++` as data made a shell loop store its own input

**Found by.** a model following the manual as a new user.

**How it showed.** A loop appended the lines `up`, `++`, `down` and `up`. No command failed, and the log had `up` and `down\nup\n`.

**Cause.** CLI11 takes `++` for the end of a subcommand.

**Fix.** The word is guarded as [an empty value](cli-empty-id-swallows-next-word.md) is, and so is a plain value everywhere.

**Cost.** None.

**Test.** `test_two_plus_signs_are_a_value` in `tests/commands/test_records.py`.

# `metalog status` succeeded when its output couldn't be written

**Found by:** a model testing as a new user.

**How it showed:** `metalog status >/dev/full` exited with 0.

**Cause:** Only the commands that print records checked their writes. The others wrote to a stream and never looked at it.

**Fix:** Every command flushes that stream at its end, and fails if any write did.

**Cost:** None.

**Test:** `test_a_command_fails_if_its_output_cannot_be_written` in tests/operations/test_status.py.

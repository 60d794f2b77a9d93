# A running backup didn't follow a change of the secret

**Found by.** a model testing tokens and secrets.

**How it showed.** After the step that retires the old secret, a backup stalled, and failed 60 s later, saying that it couldn't reach the sequencers.

**Cause.** It read the secret's file once, at its start.

**Fix.** It looks at the file every second, as a node does.

**Cost.** None.

**Test.** `test_a_running_backup_follows_the_change` in `tests/operations/test_secret.py`.

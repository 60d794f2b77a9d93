# The right to list workflows read every tenant's signals and results

**Found by:** a model following the manual as a new user.

**How it showed:** A token with `--read '$workflows/'`, which `workflows list` needs, read another tenant's signal and result under a tag of notes. It
also read a plain record whose request ID was `result`.

**Cause:** A shard indexes each note, whole, under its tag of notes. Rights were checked only for the tag that was asked for.

**Fix:** When a token that can't read everything reads a tag under `$workflows/`, the engine blanks each record whose home tag it may not read. The
tag, the number, the time, a suspension's timer and the kind of request ID stay, which is what a list needs. The data, the further tags and the rest of the ID go.

**Cost:** Such a token's list still shows all workflows' IDs, states and timers, which is what the right is
for, and the manual now says so. Other reads pay one comparison (reasoned).

**Test:** `test_the_right_to_list_shows_no_data_of_others` in tests/dispatcher/test_tenants.py.

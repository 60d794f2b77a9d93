# A check of a misspelt prefix said that all fit

**Found by:** A model that wrote none of the product, with the case `check-of-a-starred-prefix-says-all-fit`.

**How it showed:** `workflows check 'bill/*'`, `Bill/` and `--from v1` printed `0 checked, and all fit`, and succeeded. Lists, cancels and moves found nothing in the same way.

**Cause:** The command looked at `--to` only for each row, and nothing looked at `--from` or at a final star.

**Fix:** Every filter refuses a final star. A move refuses a `--from` that no function has or has lately had, and that no workflow has. A check begins with that move's dry run, so the two have one rule.

**Cost:** A check makes one more search. A prefix that really ends in a star must be given without it.

**Test:** `test_a_wrong_prefix_or_version_is_refused_and_matches_not_just_nothing` in `tests/sdk/test_versions.py`.

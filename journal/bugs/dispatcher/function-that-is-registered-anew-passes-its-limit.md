# A function that was removed and registered again passed its limit

**Found by:** A model that wrote none of the product, with the case `function-that-is-registered-anew-passes-its-limit`.

**How it showed:** Under a limit of one, the cluster's only function was removed for 8 s while a step was under way. That step and the next workflow's were then called beside it.

**Cause:** An engine destroyed its dispatcher as soon as no function was left, with no list of its open calls.

**Fix:** The dispatcher stays, with no function, until its calls have ended or timed out, and its unpaid loans have expired.

**Cost:** The dispatchers' tags are released that much later.

**Test:** `test_a_call_keeps_its_place_while_its_function_is_removed_and_registered_again` in `tests/dispatcher/test_registration.py`.

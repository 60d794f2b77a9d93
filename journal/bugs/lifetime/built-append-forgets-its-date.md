# A built append forgot its date

**Found by.** a model testing the clients.

**How it showed.** `client.call(built)` twice, with a trim between, made two records.

**Cause.** The date and the doubt were kept with one call, and not with the request.

**Fix.** A request keeps its date, and counts the attempts that no refusal has closed. So a later call of it also says `unknown` if an earlier one may have taken effect.

**Cost.** None.

**Test.** `test_a_built_append_keeps_its_date_and_its_doubt` in `tests/sdk/test_late_calls.py`.

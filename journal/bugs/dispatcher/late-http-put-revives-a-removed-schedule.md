# A late HTTP call brought a removed schedule back

**Found by:** A model that wrote none of the product, with the case `late-http-put-revives-a-removed-schedule`.

**How it showed:** An undated `PUT` was held up on its way. Its retry succeeded, and the schedule was removed. Then the first attempt arrived, and set it again.

**Cause:** The engine dated such a request by its arrival.

**Fix:** It answers with a redirect to the same URL with a date, which only a caller that still waits can follow. That holds for every route that replaces, so dating by arrival is deleted. Trying the oldest date first, as an append does, would have let a script's first change pass and redirected its second.

**Cost:** A round trip for an undated change. A caller that neither dates its calls nor follows redirects changes nothing any more, and two undated changes at the same moment can get a `conflict` that allows a retry.

**Test:** `test_a_change_without_a_date_is_made_only_for_a_caller_that_follows_the_redirect` in `tests/http/test_late_requests.py`.

# A web page reached an insecure cluster

**Found by:** A model acting as a tester.

**How it showed:** Another site's page fetched `http://db1.example/v1/records`, and got 200.

**Cause:** Over plain HTTP to another machine, a browser sends neither `Origin` nor `Sec-Fetch-Site` with a GET.

**Fix:** A browser always sends `Accept-Language`, which a page can change but not remove. So a request with that header is refused, unless it has `Sec-Fetch-Mode`, which Node's `fetch` sends and a page can't add. Accepting only the node's own host names would have broken every load balancer's name.

**Cost:** A browser can no longer open `/metrics` of an insecure node on another machine.

**Test:** `test_a_web_page_can_not_append_or_read` in `tests/http/test_records.py`.

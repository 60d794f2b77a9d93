# A web page reached an insecure cluster

**Found by:** A model acting as a tester.

**How it showed:** Another site's page fetched `http://db1.example/v1/records`, and got 200.

**Cause:** Over plain HTTP to another machine, a browser sends neither `Origin` nor `Sec-Fetch-Site` with a GET.

**Fix:** A browser always sends `Accept-Language`, which a page can change but not remove. So off loopback a request with that header is refused, unless it has [what a page can't add](deno-is-taken-for-a-web-page.md). Accepting only the node's own host names would have broken every load balancer's name.

**Cost:** A browser can no longer open `/metrics` of an insecure node on another machine.

**Test:** `WebPages.AreToldFromProgramsOnOtherMachines`.

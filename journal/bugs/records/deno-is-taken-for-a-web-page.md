# Deno was taken for a web page

**Found by:** A model acting as a tester.

**How it showed:** Its plain `fetch` got 403 from a cluster without tokens.

**Cause:** [The first rule for browsers](web-page-reaches-an-insecure-cluster.md) excused only Node, by its `Sec-Fetch-Mode`. Deno names a language too.

**Fix:** The rule doesn't apply on loopback, where browsers say what they are. It also excuses a caller that accepts Brotli, which browsers do only where they send `Sec-Fetch-Site`. Excusing the language `*` wouldn't do, since a page can send that.

**Test:** `WebPages.AreToldFromProgramsOnOtherMachines`.

# Behind a backlog, a refund overtook its charge

**Found by:** A model acting as tester.

**How it showed:** A first run came two timeouts after the start, dropped its charge, and refunded at once.

**Cause:** A run gave its own records the time of the last one that it had read, so the fresh claim looked expired.

**Fix:** A run whose operations overlap [reads its timed claims back](../../claims-bind-the-code.md).

**Test:** The case of this name.

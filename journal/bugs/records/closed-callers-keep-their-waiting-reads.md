# HTTP callers that had hung up kept their blocking reads

**Found by:** a model testing tokens and limits.

**How it showed:** Of 6,400 HTTP callers with blocking reads 200 were left, and the engine still had 4,369 reads in flight, which was the token's
whole share.

**Cause:** 32 blocking reads share a session, and only closing it takes them back. One caller that stayed kept the reads of 31 that had gone.

**Fix:** Twice a second, a session in which more than a third of the reads are abandoned is closed. The others are sent again on another, with what is
left of their wait. The engine of the case kept 238 reads (measured once).

**Cost:** Each hang-up has up to two other reads sent again (reasoned). The protocol is unchanged.

**Test:** `test_and_so_are_they_beside_callers_that_stay` in tests/http/test_crowds.py.

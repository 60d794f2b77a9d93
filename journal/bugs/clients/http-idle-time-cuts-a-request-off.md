# A connection's idle time cut its next request off

**Found by:** a model following the manual as a user.

**How it showed:** After 115 s of idleness on a kept-alive connection, an append that took 8 s to send was cut off after 5, with no answer.

**Cause:** One deadline of 120 s, set when the previous answer had been sent, covered both the idleness and the request.

**Fix:** The deadline is set again at a request's first byte.

**Cost:** A slow caller can keep a connection for twice as long. It still loses it when the room is needed (reasoned).

**Test:** `Patience.ARequestsTimeBeginsWithItsFirstByte` in tests/security/patience_test.cc.

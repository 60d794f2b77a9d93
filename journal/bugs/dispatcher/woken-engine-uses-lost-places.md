# An engine that woke used places that it had lost

**Found by:** the dispatcher's random test, once it checked limits throughout.

**How it showed:** A dispatcher was paused for 2.8 s, and another took its places. On waking it made a third call under a limit of two.

**Cause:** It read an answer from before its pause, took that as proof that it was in touch, and gave out a place before it had learnt that it was dropped.

**Fix:** It gives out a limit's places only within two seconds of sending a beat that it has since read back, because nobody can drop it sooner. When that time runs out, its unused permits go.

If two beats in a row were slow, that time grows with them, or a slow log would stop all limited steps.

**Test:** `Limited.ADispatcherThatWakesUsesNoPlaceThatItHasLost`.

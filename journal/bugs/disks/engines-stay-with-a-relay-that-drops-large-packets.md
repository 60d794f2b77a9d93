# Engines stayed with a relay that dropped large packets

**Found by:** a model acting as tester, on real processes.

**How it showed:** The only relay's link dropped packets above 1,400 bytes. Up to half of the steps with 4 KiB records timed out.

**Cause:** Each new connection carried small messages, so the engine came back at once. The first large message then stalled it for a second.

**Fix:** From the second break in a row, a node stays away from a sole relay for 2 s, and twice as long after each further one, up to 32 s. If it finds no sequencer within half a second, it takes the relay after all. Each return to a relay that is still broken delays calls by about a second.

The first attempt counted only moves to a sequencer. The case passed, but the engine once stayed for 7 s, because the new connection usually answered before any sequencer was asked.

**Test:** `ASoleRelay.ThatLosesLargePacketsIsLeftUntilItIsMended`.

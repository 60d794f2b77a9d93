# A frozen engine's calls left their limit

**Found by:** a model acting as a tester.

**How it showed:** One of two engines was paused while slow bookings ran under a limit of four. The other took its places, and the carrier had more than four calls at once.

**Cause:** Only an engine that is [stopped cleanly](stopped-engines-calls-leave-their-limit.md) listed its open calls.

**Fix:** When a dispatcher is dropped or steps down, the gates for which it had bids are shut. Its successors read the histories of the workflows that wait there, and list those with an open claim as its calls. The gates open when every beat says that the search is over, or after the function's timeout. This needs cluster version 2.

**Rejected:** Keeping its places for one timeout, which would stop a limit for a minute or an hour after each crash. Naming the open calls in the beats, which misses the newest and makes every limited step dearer.

**Cost:** After a takeover, those limits pause for one read of each waiting workflow that has moved. A limited run that ended with its engine's connection is repeated only after its timeout.

**Not covered:** An engine that dies and is back before it is dropped, or that was the only one. A call that hasn't made its claim by the search, or that has none of its own because its step has failed eight times.

**Test:** `SixOpenCalls.KeepTheirPlacesIfTheirDispatchersFreeze`, and the case of this name.

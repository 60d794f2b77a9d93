# A broken connection to a spare relay cost a failover

**Found by:** the story `Hubs.ABrokenConnectionToARelayMakesNoIdleReplicaLookDead`, when another change shifted its random draws.

**How it showed:** A sound primary was replaced as silent, 40 ms after one of its two relays had reported a broken connection. It wasn't tried on real processes.

**Cause:** The leader then waits for 40 ms, which is also the time between heartbeats. One that had passed just before, and a next one that took a few
milliseconds longer, were enough.

**Fix:** After a relay's word it waits for one and a half of the intervals that the loop's last report promised, and for 40 ms at least. A busy loop reports every 10 ms, so only an idle one gets more time.

**Tried first:** 60 ms for every loop. Then a busy primary's crash took 73 ms to mend, and `Hubs.ALostPrimaryIsReplacedAsSoonAsWithoutThem`, which allows 70, failed. It did so only
with clang, whose build draws other random numbers, so it showed late.

**Cost:** In a large cluster, a crashed primary that was idle is replaced 20 ms later (reasoned).

**Test:** That story, and `Hubs.NorDoesOneThatIsReportedJustAfterAHeartbeat`, which stages that moment.

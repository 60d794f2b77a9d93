# Large reads that began together escaped the rate quota

**Found by:** A model acting as a tester.

**How it showed:** A tenant with a rate of 100 read 40 pages of 4 MiB at once, every 11 s, which counts as 931 calls a second.

**Cause:** Each read was admitted as one call, and charged for its size only when answered. Most of that debt was then dropped.

**Fix:** The meter is asked again before a page of 16 KiB or more is sent, and refuses it if the loop owes over two seconds. Keeping all debt was the other choice. It would shut a tenant out for minutes after its quota is lowered, or after many loops have each allowed their burst.

A first version also raised the leader's largest debt by one page. At a rate of 5 that is a minute, and about one random simulated run in 250 failed, since its tenant stayed shut out for over 40 s. So a tenant whose rate is below 25 can still read one largest page every ten seconds.

**Cost:** A refused page has been fetched in vain.

**Test:** `TenantQuotas.LargeReadsThatBeginTogetherGetNoMoreThanTheRate`.

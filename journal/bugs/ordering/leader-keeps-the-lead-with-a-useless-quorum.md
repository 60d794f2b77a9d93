# A leader kept the lead with a majority that couldn't commit

**Found by:** a model testing the sequencers and relays.

**How it showed:** The leader's disk hung, and it lost its link to one follower. Nothing was committed, it stayed the leader, and its `/healthz` was
200.

**Cause:** A leader stepped down only if too few answered, whether or not they synced.

**Fix:** A sequencer whose disk has finished no write for 2 s says so in its replies, and doesn't count. A leader whose own disk hangs passes the lead
on. If so many hang that no majority could do without them, the leader stays, since it can still give fences for reads.

**Cost:** Appends stall for 2 s before the lead moves (measured on real processes).

**Test:** The `AHungDisk` and `HungDisks` tests in tests/sequencer/working_test.cc.

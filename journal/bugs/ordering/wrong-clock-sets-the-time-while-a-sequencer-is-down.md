# With one sequencer down, another's wrong clock set records' times

**Found by:** a model reading the code while it tested with a recorded history.

**How it showed:** In the simulator. After the leader was lost, and with one of the other two clocks behind, records' times went on from the last
tick, up to 10 s and the outage behind. And a clock that was ahead still counted after its node had stopped, so a second one that went wrong later
moved the time for good.

**Cause:** The time is what a majority of the clocks have reached, which with two of three is the slower one. A silent follower's last reading counted
for the rest of the term.

**Fix:** While it hears all the sequencers, the leader notes the time that they agree on, and passes it to its followers. Each runs it on by its
monotonic clock. That stands in for any sequencer that has been silent for a second, so one wrong clock is a minority again.

**Cost:** 8 bytes in each message to a follower (reasoned).

**Test:** The `AWrongClock` tests in tests/sequencer/working_test.cc.

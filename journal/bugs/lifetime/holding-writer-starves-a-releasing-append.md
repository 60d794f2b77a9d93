# A writer that holds starved a releasing append

**Found by** a model that tried to break [the dating of releasing appends](late-releasing-append-ends-later-hold.md), which had made it common.

**How it showed.** Beside one writer that held with each append, `append(release=True)` from 20 ms away got about 35 conflicts a second until its timeout, in all three clients.

**Cause.** Any hold after `upto` refuses the append. The client sends it again with that number, and by then there is a newer hold. It also waited for as long as any hold was on its way.

**Fix.** In both places the tag's other records [now wait for it](release-misses-a-record-from-another-shard.md), for at most half of each second.

**Cost.** A late releasing append whose caller has gone holds its tag's appends up for 0.5 s.

**Test.** `Releases.WritersThatHoldCannotStarveAReleasingAppend` in `tests/sim/stories/releases_test.cc`, and the case of this name.

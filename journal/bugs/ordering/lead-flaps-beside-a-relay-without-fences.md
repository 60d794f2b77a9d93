# The lead flaps beside a relay that gets no fences

**Found by** a model that cut links to test the rules for passing on the lead.

**Promise.** The cluster keeps working under partial partitions, "among nodes that reach each other".

**How it shows.** The only relay is cut off from both followers, and the engines from the leader and from storage. Under appends, strong reads and trims, the lead moves every two or three seconds, and about one append in six times out after 1 s. a4a6fed keeps its leader and takes every append. Strong reads fail in both. With appends or trims alone the lead stayed, and with reads but no trims it moved once.

**Cause.** A relay that gets no fences stops serving, so that its engines look for another way. Here they have none. A log of each resignation showed that the first leader heard too few replicas. Each later one heard only engines that reach no storage, and passed the lead on.

**Tried in vain.** [Asking more of an heir](../operations/lead-moves-to-a-sequencer-that-the-relay-misses.md), in two forms. The followers that take turns are missed by no node that they hear of, since the relay can't tell them.

**Fix.** [The leader gives whole fences](../../whole-fences.md), so such a relay serves, and it passes commands on.

**Test.** The case of this name, which is timed.

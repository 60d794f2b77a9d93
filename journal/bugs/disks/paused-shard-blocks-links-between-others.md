# A paused shard blocked links between two others

**Found by:** a model auditing the journal and the tests.

**How it showed:** 300 appends had a further tag on a paused shard. Another client's append from the same home, with a further tag on a sound shard,
timed out.

**Cause:** An engine has one credit for each home's appends with links, and those that waited for the paused shard kept all of it.

**Fix:** When a link's shard has ordered nothing for a second, the home takes it for stalled. It gives up every attempt that needs that shard, begins
no other, and tells the engine so. The engine takes the append's credit back and sends it again a little later. The stall ends when the metalog shows
that the shard's log has moved, and twice a second one link is sent to make it move. The second doubles with each stall until a link is ordered
quickly, so a shard that is only slow still gets its links.

**Cost:** Other appends with links may wait for a second when a stall begins. After it, or after an election of over a second, those that waited take
up to a second longer. Each waiting append is sent again two or three times a second. There is a new status between nodes (all reasoned).

**Tried in vain:** A second's patience also for an unanswered link whose shard has moved since. That gave up attempts whose answer had merely got lost,
so such a link gets 5 s.

**Test:** `StalledLinks.TakeNoCreditFromLinksBetweenOtherShards` in tests/sim/stories/stalled_links_test.cc. Two more stories there show that an idle
shard and a slow one get their links.

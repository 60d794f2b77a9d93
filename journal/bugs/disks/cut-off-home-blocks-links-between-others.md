# A home that was cut off from a busy shard blocked links between others

**Found by:** a model reading its own fixes, and then shown on real processes.

**How it showed:** One shard's replicas couldn't reach another's, which other appends kept moving. 300 appends needed a link between the two, and an append from the
same home to a third shard timed out after 15 s.

**Cause:** [A stall](paused-shard-blocks-links-between-others.md) was told only by a log that stood still.

**Fix:** A shard that has answered none of a loop's links for 5 s is stalled for that loop too, until it answers one of the links that are sent to probe it.

**Cost:** Other appends with links wait for those first 5 s (reasoned).

**Test:** `StalledLinks.NorDoThoseOfAHomeThatIsCutOffFromABusyShard` in tests/sim/stories/stalled_links_test.cc, and the case of this name.

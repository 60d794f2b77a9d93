# A retired host halted the newer node of its name

**Found by:** a model acting as tester, on real processes.

**How it showed:** `config --add` gave a new host a removed node's name. The retired host booted while the new one restarted, and the new node halted.

**Cause:** Of two processes under one name, the one that was connected first always won.

**Fix:** A process whose address isn't the metalog's gives way: it halts once another has claimed its name for half a second. Alone it runs on, because a node that has moved starts at its new address before `member add`. Until the rightful node is back, the retired one is a replica with an old disk, which the protocols allow for.

Keeping removed names in the file was rejected, since operators edit that file themselves.

**Test:** `Twins.AnIncumbentThatTheMetalogHasElsewhereGivesWay`.

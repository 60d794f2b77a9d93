# Open: a read with `upto` gives erased data

**Found by.** A model. [The promises](../../docs/promises.md) leave it out.

**How it shows.** An engine and a replica that are cut off from the sequencers answer a read with `upto`, though an erasure has returned meanwhile.

**Why it stays.** They hear the same whether or not the erasure has happened. So either they refuse every such read, or each erasure waits for every node, or leases make safety depend on clocks.
The fifth promise lets cut-off nodes serve what is ordered, and programs rely on that. `erase --wait` is the second choice, since it returns only when no member's files have the data.

**Second reading.** The promise only says that a cut-off node may serve such reads. A replica that was removed while it was cut off can serve the data even after `erase --wait`.

**Tried.** Every read took a fence, also one with `upto`. The case then passed. But no engine served the ordered prefix without the sequencers, and three stories failed, among them `Promises.ACutOffEngineRefusesButServesTheOrderedPrefix`.
So while the sequencers are down, no record at all could be read, which 0.4.0 allows. It wasn't kept.

**Left to try.** An erasure waits for a majority of the storage loops, and an engine that gets no fence asks such a majority for their counts of erasures. That must also hold through changes of members.

**Test.** The case of this name, which is expected to fail.

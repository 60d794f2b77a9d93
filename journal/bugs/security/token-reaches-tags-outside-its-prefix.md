# A token reached tags outside its prefix

**Found by** a model testing tokens and tenants.

**How it showed.** A token for `parcels/` used a crafted tag with the same 128-bit key as a `billing/` tag. It read that tag's record, added to its history, used up one of its request IDs,
and ended its hold, so that a trim took the held records. The pair took seconds to work out.

**Cause.** Rights are checked on a tag's text, and all else goes by its key: XXH3-128, seeded with the cluster's ID, which every client is told. XXH3 isn't made to resist chosen inputs, and nothing compared the texts.

Three more crafted keys were found by reading, and belong to the same kind:

- Key zero stands for a whole shard.
- The key of a shard's note tag has postings of every tenant's signals and results, none of which carries that tag.
- Commands are filed under keys that are derived from a tag's by flipping bits, so one tag's release could land among another's. A secure key ends that for new clusters.
  For older ones, [the derived keys now come from SHA-256](../lifetime/second-release-brings-back-trimmed-records.md).

**Fix.** It has two parts, because a cluster can't be rekeyed: markers of trimmed tags and erasures have only the key.

1. New clusters get hash 2: 98 bits of SHA-256, and XXH3's low 30 bits. Those choose the shard and the hint, so whoever only routes (the load generator, the checker, the search for note tags)
   needs neither the version nor SHA-256. The founding always named a version, and snapshots now keep it. `State::hasher` asserts that it is known, so engines hash a request that came before the founding only after its fence.
2. In a cluster with hash 1, a key has one text (`KeyOwners`). Before an append, a link, a release or an erasure, the primary finds a witness of the key's text: its newest kept record, an open link,
   or the name in its hold, which may have given up every record. All witnesses agree, so one is enough. It refuses another text, key zero, and an impostor of its note tag. Engines refuse a page
   that has a record without the tag. This applies with or without tokens, since an application may put its users' text into tags.

An erasure needs the admin right, but is checked too: a user who chose a crafted name could otherwise ask to be erased, and have the operator erase someone else.

**What remains, in old clusters only.** Whoever takes an unused key first keeps the other text out, and a refusal shows that a key is in use. A reader who tries ranges can thus learn the numbers of the other tag's records, and
whether it has a given request ID, but no data. No fix for the first exists short of new keys. If two such tags were both written before the upgrade, pages that have both are refused.

**Cost.**

- Formats: the tag hash is at version 2, the sequencers' files at 5 and backups at 3. `AskBoundary` carries the text. The answer to `ListPartitions` has one more byte, so `metalog workflows list` must be as new as the cluster.
- Hash 2, reasoned: about 7.5 SHA-256 blocks for a step of one append and 2.5 reads. It was measured only together with the other fixes.
- Hash 1, reasoned: one SHA-256 and a lookup in memory for each tag of an append. For a key that the primary hasn't seen lately, also a lookup in the index and the read of one record, which may wait for the disk.
  [A burst of cold tags](../upgrades/upgraded-cluster-times-out-appends-to-cold-tags.md) was measured later. A read allocates a copy of its tag.

**Tried in vain**, all on paper.

- A new hash alone turns the case, and leaves every existing cluster open.
- Refusing odd bytes in tags doesn't help: printable collisions only take a longer search.
- Checking in the engine, by a read before the write, leaves a race for an unused key, and an engine's memory of a text can't be revoked.
- Reading the witness at every ruling, with no memory, can starve a batch of 31,000 further tags, since all its witnesses must be in the cache in one turn. It would also close the batch for each append of a busy tag.
- Dropping foreign records from a page, in place of refusing it, would give pages that are empty and say `more`.

**Test.** `tests/sim/stories/forged_keys_test.cc`. With `KeyOwners` made to accept everything, the four `ForgeableKeys` stories fail. A third of the simulator's random runs found their cluster with hash 1.
On real processes the case passes on a new cluster, and on one that a4a6fed founded.

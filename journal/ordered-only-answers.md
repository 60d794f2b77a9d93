# Replicas answer with ordered records only

## The problem
The starting design has a replica return a tag's entries, pending ones too, and the engine clip them to the
fence, number them, and settle each link against another shard's claims. Working it through on paper,
before any code, showed three costs:

- **Bytes on a hot tag.** The top depot tag gets about 5,000 links a second at full load, and a link is open
  for two cuts (about 8 ms), so about 40 are open at any time. Returning them all is 12 kB a fetch, and at
  65,000 reads a second that is 780 MB/s from one shard, to deliver 20 MB/s of answers. (Computed.)
- **An index that rolls back.** Pending entries in the on-disk index must be undone at each failover.
- **Link logic twice**, in the primary (for conditions) and in the engine (for reads).

## Options
| option | rounds for a cold read | verdict |
| --- | --- | --- |
| pending entries in the answer, engine settles | 1 | the costs above |
| fence first, then an exact fetch | 2 | simplest, but 2.5 reads of 4 hops each miss the 20 ms mean step through relays |
| exact fetch beside the fence, with a claim of how far it stays true | 1, or 2 if the tag changed in that instant | chosen |

## What was chosen
A replica applies the metalog like anyone else, and answers exactly, as of the newest cut that it wholly
holds (`through`). It adds a claim: "nothing more for this tag below (epoch, offset)". The engine accepts the
answer if `through` reaches the fence, or the claim does, or fingerprints fill the gap. Otherwise it asks
again with `min_through`, and the replica holds that request until it gets there.

It follows that:
- **The index holds only ordered records, keyed by sequence number.** Unordered entries sit in a small
  ring in memory, and only that rolls back.
- **A conflict is only a hint.** The engine decides it by a strong read of the tag's last record and of
  the request ID, at one snapshot. That costs a round trip on a conflict, and no second path for links or trims.
- **Hints name attempts.** Beside the fingerprints, a primary says which entry is the record of which
  attempt. A shard that holds a link learns its fate exactly, with the cut that orders the record. It also
  learns "not yet" exactly, so a paused home shard holds up no one's reads. Only the final outcome (a
  sequence number, or "gave up") is logged. Asking the home shard is the fallback for missing hints.
- **Sequence numbers are stored in the shard's own log.** The primary appends the runs that cuts gave its
  records as a *numbering* entry. Cuts carry how far that has got, and the metalog's state keeps only the
  runs beyond. The alternative, keeping cuts until every replica has stored them, lets one dead replica
  block compaction. Now numbers reach a rebuilt replica by the same path as data.
- **Deleting follows trimming by one step.** A link that missed its hint asks the home shard for its record.
  If that were deleted already, the answer would be "gave up", and the other tag would look new. So a trim
  takes effect for readers at once, but space is *reclaimable* only once every shard has reported that no
  such link is open.
- **Forgetting is an event with a time.** "Forget wholly trimmed tags" can't be judged from a marker alone:
  a tag with records 5 and 12, trimmed below 10, must say `trimmed` if 12 came before the forgetting, and
  must read as new if it came after. The metalog keeps (tail, before) for each forgetting, so every replica
  decides alike, whenever it happens to drop the marker.

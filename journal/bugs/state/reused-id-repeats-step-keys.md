# A forgotten ID that is used again has the same step keys

This was open in 0.3.0, as described here. [The rules that replaced the guessing](../../cancels-and-claims.md) ended it.

**Found by:** A model reading the SDKs' workflow code.

**How it shows:** Two orders ran under one ID, with a forgetting between them. Both completed, and a bank that honours keys booked one charge.

**Cause:** A key comes from the workflow's ID, its round and the step's name. A forgotten tag looks like a new one, so no start knows that it is the second.

**Not fixed:** Three designs were worked through, and none was kept, since each trades this for a double charge or for more:

- The input's number or the start's nonce in every new workflow's keys. An order that is started again after a restore, or by a late repeat after a forgetting, would be charged twice. Today its keys prevent that.
- A digest of the input. That keeps those repeats safe, and still drops a second order with an equal input. Earlier SDKs would make other keys for the same step. Naming a newer format stops those of formats 2 and 3 at every new workflow during an upgrade, and 0.2.0 doesn't look at it.
- Letting the first run choose. An earlier SDK's run may have called the step already, and left no record.

**No fix exists** while keys stay as the manual of a4a6fed gives them. Take two runs of a cluster. In each, an earlier SDK completes a workflow, whose charge has the key K, and the tag is forgotten. Then a start comes with the input X.

- In the first run, the first workflow had the input X too, and this start repeats it. The manual says that the key comes from the ID and the step's name, and programs rely on that against a second charge. So the key must be K.
- In the second, the first workflow had the input Y. To end this bug, the key must differ from K.

A forgetting drops all that tells these runs apart, and is there to do so. The cluster and the SDK have the same state and input in both, so they choose the same key. Only the caller knows which it means, and says so with a new ID or a suffix.

**A second model's verdict: it holds, but shows less than it says.** Its condition, that keys come from the ID and the name alone, is the bug itself. What it does show is that a first workflow of an earlier SDK leaves no way out.
Nor does any design end the whole bug, since a second order with an equal input can't be told from a repeat. But where no earlier SDK ever runs, as in the case, a digest of the input keeps repeats safe and books both orders. That takes a new setting and a change of the manual, so it is declined and not impossible. This is by reading.

**Built, and not kept.** The digest can do without a new format. Keys depend on the round, so the Python `start` added a checkpoint to its batch, whose `round` was 1 plus 48 bits of the input's SHA-256. On real processes the case then passed with both Python clients.
The SDK of a4a6fed made the same keys as the new one, and histories that it had begun kept theirs. But each of these, with a forgetting between the two starts, got two keys, where today it gets one:

| first start | its late repeat |
| --- | --- |
| by the SDK of a4a6fed, with the input `1` | by the new SDK, with the input `1` |
| `{"order": 1, "at": 1}` | `{"order": 1, "at": 2}`, as when a webhook's delivery carries its time |

Both programs follow the manual, and would charge twice. The program that the digest helps is one that the manual warns.

**Cost:** None, since nothing was changed.

**Test:** The case of this name. Its control adds the order to the key, as the manual advises.

# Nothing named the wait for witnesses

**Found by:** a model testing the operator's tools.

**How it showed:** Twelve hosts restarted, and two of four groups of storage nodes stayed away. The other groups' shards were "getting a new primary" for ever. `status` called three running nodes down, and the last witnesses safe to stop. Every sequencer passed its health check.

**Cause:** The leader acted on [its wait](../../witnesses.md#who-must-answer), and reported it nowhere. Meanwhile it ignores the reports of nodes that are no witnesses.

**Fix:** Every shard's problem and the leader's health check name the absent witnesses. Nothing is safe to stop then, by the same rule as when the leader can't commit. A loop whose presence arrives counts as up.

**Test:** `AwaitedWitnesses.*`.

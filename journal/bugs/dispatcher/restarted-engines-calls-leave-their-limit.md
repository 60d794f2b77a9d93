# A restarted engine's calls left their limit

**Found by:** A model.

**How it showed:** The only engine was killed and started again at once. A carrier with a limit of four then had eight calls.

**Cause:** Dispatchers searched for a lost one's open calls only when they dropped it. One that came back under its name was never dropped.

**Fix:** From cluster version 2 on, a heartbeat names its writer's boot, and a new boot counts as the old one's loss. A dispatcher that finds itself among the members at its start searches too. If a lost one's bids are unknown, the search covers every limit. So it also works when all engines die and only some return.

**Cost:** If the function died together with the engine, its steps keep their places until the call's timeout, as after a takeover. While a shard is down the search can't end, so those limits then wait as long.

**Test:** `SixOpenCalls.*`, and the case of this name.

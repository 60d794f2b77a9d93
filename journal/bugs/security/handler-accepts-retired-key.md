# A handler went on accepting a retired key

**Found by:** a model testing tokens and the secret.

**How it showed:** 10 s after the last step of a change of the secret, a call that was signed with the retired secret's key still ran a step.

**Cause:** Handlers fetched keys again only after a mismatch. Keys that were fetched during the change include both secrets', so the cluster's own
calls never caused one.

**Fix:** Both SDKs keep keys for 5 s at most.

**Cost:** One small request every 5 s for each prefix that has calls. A retired key works for up to that long.

**Test:** `test_a_retired_key_stops_working` in tests/sdk/test_function_keys.py.

# A client kept dialling the paused address of a name

**Found by:** a model testing the clients and HTTP.

**How it showed:** A name had two addresses, and the engine at the first was paused. Every call failed at its timeout, in all clients.

**Cause:** The first handshake wins, which a paused process's kernel completes, and every dial began at the first address.

**Fix:** A dial begins after the address that won the last one. A cut-off engine breaks no connection, so at a name with other addresses a refusal now
leads to a trial, and a trial that fails as `unavailable` ends the connection.

**Cost:** With a cut-off engine behind a single name, the first call still waits for its timeout, and later ones move on. While the whole cluster is
down, such a client reconnects about once a second (reasoned).

**Test:** `Names.AnAddressWhoseEngineIsPausedOrCutOffIsLeft` in tests/client/slowness_test.cc, and tests/sdk/test_leaving_engines.py.

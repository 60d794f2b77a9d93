# `byId` with no ID gave the tag's first record

**Found by:** a model testing the C++ and TypeScript clients.

**How it showed:** Plain JavaScript passed `undefined`, as from a missing header, so "was this charged already?" said yes.

**Cause:** Inside the SDK, `undefined` means a read with no ID.

**Fix:** `byId` refuses it as `invalid`, as it does an empty ID.

**Cost:** None (reasoned).

**Test:** tests/sdk/node_only.js.

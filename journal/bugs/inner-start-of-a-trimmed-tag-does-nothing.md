# A workflow's first start of a trimmed tag returns false

**Found by:** A model, while it fixed [the same for callers outside](start-after-a-trimmed-record-does-nothing.md). It is open.

**How it showed:** A record had named a shipment as a further tag, and a trim had passed. `context.start` returned false and logged a warning, and the shipment never ran.

**Why it is open:** After the trim, such a tag looks exactly like that of a workflow which has ended, for which false is right. Raising an error was tried, and [failed every order](second-start-after-the-retention-fails-the-order.md) of a returning customer. Telling the two apart needs a bit in each tag's marker, and so new formats for the index, catch-up and backups. That wasn't built.

**Test:** The case of this name, which is expected to fail.

# A read by ID with a limit of 0 gave a record

**Found by:** a model testing the C++ and TypeScript clients.

**How it showed:** By reading. `Read{.tag, .limit = 0, .id}`, a cursor for no records and HTTP's `id=ID&limit=0` would all return the record.

**Cause:** An engine ignores the limit of a read by ID.

**Fix:** With a limit of 0 the client leaves the ID out, and gets the empty page that any such read gets.

**Cost:** None (reasoned).

**Test:** `Client.ReadsNoRecordByIdWithALimitOfZero` in tests/client/callbacks_test.cc.

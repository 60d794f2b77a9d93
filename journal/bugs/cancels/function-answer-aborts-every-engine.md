# A function's large trailer ended every engine in turn

**Found by:** a model testing workflows.

**How it showed:** A function answered in chunks, with a trailer field of 70,000 bytes. The calling engine died of an uncaught `std::length_error`.
Its successor made the same call, and died too.

**Cause:** Beast's limit on headers doesn't cover trailers, and its container of fields throws for a value past 64 KiB. The calling side also had the
assertion of [chunked requests](chunked-request-aborts-any-node.md).

**Fix:** Answers go through the same `GuardedParser` as requests. `AnswerParser` keeps the status, four headers and the first 1,000 bytes of the body,
and no trailer.

**Cost:** A connection for calls has a buffer of 2 KiB in place of Beast's own (reasoned).

**Test:** `test_an_answer_with_a_huge_trailer_is_a_failed_call` in tests/dispatcher/test_odd_bytes.py, and `http_pieces_fuzzer`.

# A chunked request aborted any node

**Found by:** a model testing the clients and HTTP.

**How it showed:** A valid request with no token, whose body `0\r\n\r\n` arrived with its last two bytes apart, ended an engine, a storage node or a
sequencer with ``Assertion `n >= 5' failed``.

**Cause:** Once Beast (Boost 1.81) has seen the last chunk's size, it asserts that the next call brings at least five bytes. With four it had only
asked for more.

**Fix:** `GuardedParser` is now the only way to Beast's parser, for requests and for functions' answers. Between chunks it gives Beast nothing shorter
than five bytes. No body can end in fewer, so nothing waits longer for it. It also has the bounds on headers, chunk headers and trailers that Beast
lacks.

**Cost:** None (reasoned).

**Test:** `test_a_request_whose_last_chunk_comes_byte_by_byte_is_answered` in tests/dispatcher/test_odd_bytes.py. `http_pieces_fuzzer` cuts requests
and answers at every byte, and requires that they read alike.

# A token for part of a prefix could sign calls

**Found by:** a model testing tokens, by reading.

**How it showed:** A token for `ship/acme/` fetched the key of that prefix, and signed a call that named it. A handler for `ship/` believed it, though
the cluster has no such function. So a tenant could run the handler's code for IDs that the cluster never routes there, and past its bound on calls.

**Cause:** A handler took the prefix from the call, and engines give a key for any prefix that a token covers.

**Fix:** Each call has a `voucher`, which only the secret can make, for its function's prefix. If that prefix is longer than the handler's own, the
handler asks for the keys with the voucher, and gets none unless it is right. Engines couldn't just refuse unknown prefixes: one that joined by a seed
knows no functions.

**Cost:** 77 bytes in each call, and an optional field in `FunctionKeys`. A handler of this release whose prefix is shorter than its function's needs
servers of this release, which are upgraded first anyway. One of an earlier release still believes any prefix.

**Test:** `test_only_the_cluster_calls_for_a_part_of_a_functions_prefix` in tests/sdk/test_function_keys.py.

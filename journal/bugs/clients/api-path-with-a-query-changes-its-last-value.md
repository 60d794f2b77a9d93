# A query in `api`'s path got a `?` added to its last value

**Found by:** a model testing the clients.

**How it showed:** `api("POST", "/v1/erase?upto=1&tag=python")` erased the tag `python?`, and said `purged`.

**Cause:** Both SDKs always put `?` after the path.

**Fix:** The parameters are joined to the path's own query. Python also repeats a tuple as it does a list, where it used to send the tuple's text.

**Cost:** None.

**Test:** tests/sdk/test_api_calls.py.

# A revoked token kept the new key of a function

**Found by:** a model testing tokens and the secret.

**How it showed:** During a change of the secret, a token of the old one fetched its prefix's keys. After the last step it was refused, but calls that
it signed with one of those keys still ran.

**Cause:** Every token with the rights got the keys of all accepted secrets, the next one too.

**Fix:** A token gets no key of a secret that is newer than the one that signed it.

**Cost:** A handler needs its new token before the secret is promoted, which is the order that the manual has always given. With the old one it now
refuses calls from that step on, and not only after the last. They are retried.

**Test:** `test_a_token_gets_no_key_that_outlasts_it` in tests/dispatcher/test_tenants.py.

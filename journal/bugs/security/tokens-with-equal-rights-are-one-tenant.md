# Tokens with equal rights were one tenant

**Found by:** a model testing tenants.

**How it showed:** Two runs of `metalog token` with the same rights printed the same text. Once one application had its share of connections, the
other was refused.

**Cause:** A token was only its rights and their signature, and a tenant is a token's text.

**Fix:** `metalog token` puts a random number after the rights. Tokens without one still hold.

**Cost:** A token is up to 24 letters longer, and engines of earlier releases refuse it.

**Test:** `test_tokens_with_the_same_rights_differ_and_have_just_those` in tests/dispatcher/test_tenants.py.

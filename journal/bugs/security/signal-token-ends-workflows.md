# A token that could only signal ended workflows

**Found by:** a model testing tokens and tenants.

**How it showed:** A token with `--signal '*'` sent a "signal" to a dispatcher's table tag, whose data was a table with a waiting workflow as lost.
After a restart the dispatcher ended that workflow.

**Cause:** The manual said that tags under `$workflows/` belong to the cluster, but nothing reserved them. The dispatcher had an ordinary token, and
believed its tags' records whoever wrote them.

**Fix:** An engine refuses any append with such a home tag or further tag as `forbidden`, with every token and with none, unless its own dispatcher
sends it. The process draws a password at its start, which its dispatcher shows in place of a token, so `metalog token` can't give that right.
Releasing those tags takes the admin right: dispatchers recover from it, and an operator may need it once all of them are gone.

What earlier releases stored is passed over: a table's piece or a heartbeat with another request ID, a malformed piece, and notes of tags under the
prefix. The table is then made anew from the held tags.

**Cost:** A comparison of each appended tag with the prefix (reasoned). The dispatcher is a tenant of its own, and no longer shares that of a token
with the same rights. A program that used tags under `$workflows/` against the manual must rename them.

**Test:** `Forgeries.OnlyADispatcherAppendsToItsTagsAndNobodyATombstone` and `StoredForgery` in tests/dispatcher/forgeries_test.cc, and
tests/dispatcher/test_tenants.py on real processes.

# Whose word about a restart counts

A workflow's list of restarts is a plain tag under its owner's prefix, and a copy's mark is a plain record. So a tenant could write either, and name another tenant's tag. Testers used that to [have a workflow erased](bugs/erasures/false-restart-list-has-anothers-workflow-erased.md) and to [keep a tag from its erasure](bugs/erasures/false-copy-keeps-anothers-tag-from-erasure.md).
No rule may miss a real copy, since its erasure would then leave the data.

## The seal
| option | verdict |
| --- | --- |
| A signature with the cluster's secret, as offers have | The command line restarts with the user's token, and has no secret. A list also outlives the secret that sealed it. |
| A signature with the metalog's stamp key | It would need a new call that signs for a client, after it has checked the client's rights. |
| The copy as a further tag of the list's record | The log checks that right already. But the copy must be empty when it is made, and the list comes first. |
| The further tag `COPY~copy` | Chosen. Rights go by prefixes, so it takes the same right. It needs no key and no format, and 0.6.0 reads such a list as before. |

A sealed record has another request ID than 0.6.0 gave it, so a restart that 0.6.0 began can be finished.

## Unsealed lists
Release 0.6.0 wrote those, and its command line still does. One is disbelieved if the tag that it names has records, has lost none, and has no mark. A real copy can look so only if it was forgotten and its ID used again.

If the tag has lost records, or has none, nothing tells a real list from a false one. The erasure is then refused as before, but says that the list has no seal, and that the operator should erase only the list if it names another tenant's tag. Only a list from before this release can be false in that way, since engines now [refuse one that the token couldn't have sealed](bugs/erasures/false-list-names-anothers-trimmed-tag.md).
Disbelieving all that were written after some cluster version would have missed the copies that an old command line makes.

## The search for old restarts
The cluster doesn't know its tenants' prefixes, since tokens are kept nowhere. So the search lists a copy if:

- the original's own record just before the copy names it, or its list does, or
- the original begins as the copy does up to that one's last slash, so that any prefix which ends with a slash and covers the copy covers both, or
- the operator has given a prefix that both have, or the cluster has no tokens.

It prints the others. Listing none but the first kind was the stricter option, but would by default miss `ship/1`'s copy `ship/again` once the original is trimmed, which is the common case.
Tenants whose prefixes share a folder, as `orders/a-` and `orders/b-` do, can still have a list written for each other. That list names the forger's own tag, whose erasure frees the victim.

## How it meets the rest
The seal's tag isn't held, so trims take its link, and the list's own record keeps the further tag. Erasing a list ends its word. Restores keep records whole. The search has a fixed few requests under way, however many shards and engines there are.

# A forged offer had an operator write to another tenant

**Found by:** A model acting as a tester.

**How it showed:** A tenant appended a state to its own key, with an offer whose home was `billing/42`. An operator's `erase --key` then wrote a fence there and held the tag, so its owner's `if_last=0` failed.

**Cause:** A writer aborted whatever home an offer named, with its own wider rights.

**Fix:** The number in a mark's ID, which was random, is now a seal: an HMAC of the home, its condition and a nonce. An engine makes it only if the transaction's token may append to the home. The ID keeps its form, so no format changes.

An offer without a seal may still be real, if 0.4.0 wrote it or its secret has been retired. Ignoring it could tear a transaction. So its home is read first. If no real transaction can commit there, nothing is written. If it is a key at just that record, the caller fences it with its own rights, which the key's users never see. In the remaining cases, such as a tag with only others' records, the write is refused with the home's name.

The tester suggested that an offer carry its home as a further tag. That was dropped on paper: it would break the commit's condition, cost a link for each key, and show the key's state to the home's readers.

**Cost:** A transaction on several keys checks its token and makes a seal, which is four HMACs.

**Test:** `tests/objects/test_forgeries.py`.

From cluster version 2 on, [a stamp](forged-offer-appends-an-empty-record.md) spares the home that fence too.

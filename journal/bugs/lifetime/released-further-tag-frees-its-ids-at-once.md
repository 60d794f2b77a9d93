# A released further tag freed its IDs at once

**Found by.** A model acting as a tester.

**How it showed.** Only an account's hold kept a payment, whose home tag was a shipment. The account gave up its old records, and a repeat of the payment made a second record a millisecond later.

**Cause.** [The check under further tags](held-further-tag-gets-a-record-twice.md) looked only at records that the hold still kept.

**Fix.** It now looks at all that the held file has of the tag, which includes released records until their window has passed, unless the tag is forgotten.
When a rewrite drops such a record's data, it keeps a 63-bit digest of the home tag and the ID. That needs cluster version 2.

**Cost.** A rewrite reads those released copies once more.

Records that go before they are copied needed [another fix](further-tag-released-before-its-pass-frees-ids-early.md).

**Test.** `AnIdThatOnlyAFurtherTagKept`, and the case of this name. `Releases.AloneFreeAnIdThatAFurtherTagsHoldKeeps` expected the ID to be free just after the release. It now expects a refusal there, and a free ID after the forgetting.

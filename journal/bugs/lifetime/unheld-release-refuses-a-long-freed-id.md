# A record that released an unheld tag refused a long freed ID

**Found by.** a model checking a record of random calls against the promises.

**How it showed.** A new call with a freed ID overlapped the trim of a releasing record on a tag that was never held. It got a final `trimmed`.

**Cause.** Such a record counted as having taken every ID from its hold's floor on, and without a hold that floor was zero.

**Fix.** [A release that ends no hold takes no ID](../records/young-append-is-called-too-old.md).

**Cost.** None.

**Test.** `ReleasedIds.ARecordThatReleasesAnUnheldTagTakesNoId`, and the case of this name.

**Later.** With [the window of request IDs](../../window-of-request-ids.md) such an ID may be refused, so this fix and its case are gone.

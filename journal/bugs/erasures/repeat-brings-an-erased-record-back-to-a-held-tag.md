# A repeat brought an erased record back to a held tag

**Found by.** A model acting as a tester.

**How it showed.** A record had a held further tag, and its home tag was erased. After a trim and the window, a repeat was appended anew. So the held tag had the record twice, and the erased data was back.

**Cause.** [The check under further tags](../lifetime/held-further-tag-gets-a-record-twice.md) skipped erased records, although a tombstone keeps its ID on disk.

**Fix.** It treats them like any other record, so the repeat fails with `trimmed`.

**Test.** `Releases.AloneFreeTheIdOfAnErasedRecordThatAFurtherTagsHoldKeeps`, and the case of this name.

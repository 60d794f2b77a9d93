# One tenant made every `upgrade finalize` fail

**Found by.** A model acting as a tester.

**How it showed.** A tenant took the request ID under which its false copy would be listed. A list that had been released and trimmed did the same in plain use.

**Cause.** Any refusal ended the whole search.

**Fix.** Only the cluster's or the token's own errors end it. Any other is printed with its tag, and the search goes on. It also has 8 looks under way in place of 256, and reads the notes of two shards at a time, so it no longer crowds out the tenants' calls.

**Cost.** The search takes longer. That wasn't measured with many held tags.

**Test.** `ErasedRestarts.WithNoListAreListedThoughAnotherListIsSpoilt`.

# A follower that is written with the SDKs' `read(after=, wait=)` skips forgotten records

**Found by.** A model that tried to break the fixes of dates and forgetting, at 439eaaa. The causes are its reading.

**Promise.** Forgetting: "A long read or a follower that would miss a record by it fails with `trimmed`." Pages: "`next` skips and repeats nothing."

**Harm.** The reader gets record 3 after record 1, and never learns of record 2. The same request over HTTP gets 410, and c251899 guards pages that are read by hand, so only this form is left.

**How often.** Every run, in Python and TypeScript. By reading, also in C++ unless `.follows` is set.

**Cause.** Only a read with `upto` and a position becomes a `Follow`: `clients/python/src/metalog/request.py:184`, `clients/typescript/src/request.ts:152`, `src/client/request.cc:156`. HTTP's further rule, `wait` and `after` (`src/server/http/api.cc:346`), is in no client. Python and TypeScript have no option for it.

**Previous release.** a4a6fed has it, over HTTP too.

**Fix.** All three clients send a tag's read with a wait and a position as a `Follow`. The workflow SDKs ignore its `trimmed`, since the read that comes next can tell exactly. The dispatchers have their own check, and keep plain reads.

**Cost.** Such a read needs servers of this release, and [may be stopped in vain](old-forgetting-stops-a-reader.md) long after a forgetting (reasoned).

**Test.** The case of this name.

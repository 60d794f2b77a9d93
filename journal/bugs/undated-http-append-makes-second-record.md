# An HTTP append without `since` can make a second record (open)

**Found by** a model testing trims, holds and late calls. **It is still open.**

**How it shows.** An attempt is held up on its way until its retry has been acknowledged and trimmed, and then makes another record.

**Cause, fix and cost.** [The account of the dated append](delayed-http-append-makes-second-record.md) shows why no fix keeps such callers working.

**Test.** The case of this name, which is expected to fail.

# An HTTP append without `since` can make a second record

**Found by** a model testing trims, holds and late calls.

**How it shows.** An attempt is held up on its way until its retry has been acknowledged and trimmed, and then makes another record.

**Cause, fix and cost.** [The account of the dated append](delayed-http-append-makes-second-record.md) shows why no fix could both stop it and free the ID at the trim. Now [the ID stays taken for a window](../../window-of-request-ids.md).

**Test.** The case of this name.

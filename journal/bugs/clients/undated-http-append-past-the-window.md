# An HTTP append without `since` can make a second record

**Found by.** The model that made [the rule for late calls](../../late-api-calls.md).

**How it shows.** A proxy holds an attempt until its call has succeeded elsewhere, a trim has taken that record, and `retention.ids` has passed. The attempt then makes a second record.

**Why it stayed in 0.5.0.** Take two histories that differ only in who sends the last request: that proxy, or a program that uses the ID for new work, as the promises allow after the window. The engine gets the same bytes at the same time, with the same log. So it must answer both alike. The promises allow it to refuse both, but a second reader agreed that this costs too much.
To refuse both, it would have to remember every ID for ever, so that a trim never frees the index. Or it would have to refuse every append that has an ID and no date once its tag may have lost a record, which is most of them in a log with a retention.

**Tried.** The engine gave each undated append the oldest date. The case then passed. But once one trim and its window had passed a tag's record, five of five undated appends with new IDs got 503 there.
Nothing would end that, so every HTTP program that leaves out `since`, as 0.4.0 allows, would stop.

Only the caller knows when its call began, and `since` is how it says so. All three clients send it.

**Fix.** See [chosen-ids](../../chosen-ids.md).

**Test.** The case of this name. It forgets the tag, since after plain trims the ID was still refused 3 s past its window.

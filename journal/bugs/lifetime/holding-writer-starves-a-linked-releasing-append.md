# A writer that holds starved a releasing append with a link

**Found by.** A model that tried to break [the fix for the plain case](holding-writer-starves-a-releasing-append.md).

**How it showed.** With a further tag on another shard, 9 of 9 releasing appends from 20 ms away timed out on a healthy cluster. a4a6fed failed too, beside two writers.

**Cause.** Such an append is admitted twice: before its links are sent, and once they are ordered. The first admission ended the wait of the tag's other records, so a new hold came between the two.

**Fix.** The wait ends when the release is written.

**Cost.** The tag's other appends wait for the links as well, within the same bound of 0.5 s (reasoned). The call now takes 0.1 s (measured).

**Test.** `Releases.WritersThatHoldCannotStarveAReleasingAppendWithALink`, seen to fail without the fix, and the case of this name.

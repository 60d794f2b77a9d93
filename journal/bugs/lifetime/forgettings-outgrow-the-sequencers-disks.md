# Forgettings outgrow the sequencers' disks

**Found by.** a model acting as a tester.

**How it showed.** A job ran `trim --forget` on the oldest part of a long log with 200 shards. After 3,900 runs, sequencers with 24 MiB of disk had no room, and later none led.

**Cause.** A forgetting stays until a trim passes the tail of its time. Each kept every shard's length at one trim, so that a replica which replays a release can tell the trim point at its cut.

**Fix.** Both factors are bounded. Of the trims that the window has passed, the metalog keeps the lengths of the newest 16 to 256, in about 256 KiB. A replica that replays an older release dates it by the trim point
that its primary logged, and still uses the later date to refuse late attempts. And past 4,096 kept forgettings, each waits until the log has grown by its share. The first needs a finalized upgrade.

| option | verdict |
| --- | --- |
| merge forgettings | A tag that was written between the two would get its marker back. |
| only space them out | With 4,096 shards there is room for a few dozen, so a forgetting would be hours late. |
| store the lengths as differences | It gains a factor of three when all shards are busy, and bounds nothing. |

**Cost.** The primary's trim point is the cut's unless a trim overtook the release. If one did, and the tag was next written between the two forgettings that then followed, a replica that replays this after the
lengths have gone takes the tag for forgotten, where the others answer `trimmed`. No record or request ID is at stake. [The true date is now logged](late-replica-forgets-a-spared-tag.md) after such a race.

**Test.** `ManyForgettings*`.

# An erase can take a record that was appended just after it began (by design)

**Found by.** a model testing the clients.

**How it showed.** The first request of `erase` was 0.3 s late. A record that was acknowledged in that time lost its data, though the contract spared all that is appended after the call began.

**Cause.** The client learns the tail by a read, and that gives the tail of the moment at which it is served.

No client can do better. Take two runs in which the client's first message reaches the cluster at the same moment, and a record R was acknowledged to someone else shortly before that. In one the call began just before R's append, and its message was slow. In the other it began just after, and its message was quick. The cluster has the same state and gets the same bytes in both. The client gets the same answers, and only a clock could show it a difference: a slow answer in the second run takes that away too. The contract wants R spared in the first run and erased in the second. The only answer that is right in both is to refuse.

**Fix.** The window is as narrow as it goes, and a caller can close it.

- An erase takes effect as of one moment between its call and its return, which is its first read. Nothing is lost that is appended after the call has returned or failed.
- `gather` reads the tail before it sends anything else. It used to wait for up to 1,024 other requests first, and could erase its own appends.
- `erase` and `release` take `upto` in Python, TypeScript and the command line, as they did in C++ and HTTP. A caller that has read the tail when it decided to erase gets exactly that.

**Cost.** None.

**Tried in vain.** All on paper.

- Dating by the client's mark would spare records that were acknowledged to others before the call, and erasing those is the point.
- Dating by the wall clock rests on two hosts' clocks, and errs in both directions.
- Refusing whenever the tag has a record past the mark is right, and would refuse every erase from the command line.
- Refusing only if the tag got a record during the read's round trip needs clocks that run at one rate, and could never erase a busy tag. It also gains nothing: the caller would call again, and erase that very record.

**Test.** `test_an_erase_or_a_release_with_upto_spares_what_is_later` in `tests/sdk/test_late_calls.py`, and `test_a_gather_is_dated_before_it_sends_anything_else`. The case `delayed-erase-covers-what-it-promises` checks the promise below. The case of this name shows [the limit](../../../docs/limits.md#clients) itself, and passes with `--safe`, which gives `upto`.

**Second reading.** A model that wrote none of this tried to refute the argument, on paper. It stands for a call that names only a tag. One design escapes it: each append waits until every connected eraser has heard of it, and an eraser that was dropped for its silence is refused. That needs no clock, but it needs a connection from before the call, which a new process lacks, and a paused client would stall all appends. Demanding `upto` only moves the window to the caller's own read. So the most that can be promised is this: an erase covers all that was acknowledged before it began, nothing whose append began after it ended, and perhaps what came between. The same goes for a release and a cancel.

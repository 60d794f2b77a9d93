# A repeat whose request for a date was slow made a second record

**Found by.** a model trying to break the fixes for late calls, in recorded fault runs and then with a script.

**How it showed.** A repeat of an append began while its record was kept. Its engine was paused for 0.5 s, and a trim took the record. The repeat was acknowledged as new, with a second number.

**Cause.** A call was dated by whatever trim point its client had when the first attempt went out. That could be later than the call's beginning: the answer to a slow request for a date, or any date that came while the call was queued, connecting, or reading the tail. It could also be earlier, which [refused](../lifetime/seen-trim-refuses-a-new-append.md) [new calls](../clients/idle-client-takes-an-old-date-for-new.md).

**Fix.** One rule for both: a call's date is the newest trim point that is known to have come before the call began.

- A call notes the time, and the trim point that its client knows, before it waits for anything.
- An engine tells a connection the newest 64 trim points and their least ages, ahead of any answer that may show a new one. So what a client has read is known to it, without a clock.
- A trim that the client hears of later counts only if it is older than the call. An age is taken when the message leaves, and compared when it has arrived, so every delay errs toward the earlier date.
- An append that is refused as `trimmed` gets fresh ages, and goes on if they give it a later date. An engine that was paused takes a trim for younger than it is, so the primary's refusal carries its own age for that trim.

Without clocks there is no fix, as for [an erase](../erasures/sdk-erase-takes-later-record.md): the same messages may be a new call after the trim, or a slow repeat before it. The clocks need only run at one rate. A call with an attempt in doubt still never moves its date past a number that it hasn't seen before that attempt, so one call makes one record whatever the clocks do.

What is too close to tell is refused: a reused ID within the way of one answer after a trim that was neither acknowledged nor read by this client, such as a retention's. That was 100 ms. So is one whose engine and primary both heard of the trim only after the call had begun.

**Cost.** A new message of up to 1 KiB, once for each trim and connection that is in use, which a client asks for in a field of `Resume` that was zero. A reading of the clock for each append. Reads no longer ask for a date in passing, which saves up to 20 requests a second for each client. All reasoned.

**Tried in vain**, on paper.

- Dating the request by its arrival covers a paused engine only until the client fails over, and no delay on the way.
- A request that says how old its call is can't know its own delay, and would have to ask again.
- Counting a date's life from when its request was sent would make every append ask first once answers take 100 ms, which is when a cluster can least afford it.
- Sending a refused first attempt again with the newest date is the [old bug](../lifetime/client-repeats-after-trimmed.md).

**Test.** `tests/sdk/test_dates.py`, with all three clients, and `tests/feed/rising_test.cc`.

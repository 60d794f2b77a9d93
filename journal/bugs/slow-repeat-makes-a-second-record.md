# A repeat whose request for a date is slow can make a second record (open)

**Found by.** a model trying to break the fixes for late calls, in recorded fault runs and then with a script.

**How it showed.** A repeat of an append began while its record was kept. Its engine was paused for 0.5 s, and a trim took the record. The repeat was acknowledged as new, with a second number. One call still makes one record at most.

**Cause.** A client without a fresh date asks for one, and gets the trim point of the moment at which that request is served. Since [a date lives for 100 ms](client-repeats-after-trimmed.md), that is the usual path of a function that runs again.

**Fix.** None yet. Without clocks there is none, as for [an erase](sdk-erase-takes-later-record.md): the same messages may be a new call after the trim, or a slow repeat before it.

With clocks that run at one rate there may be one, since a trim is acknowledged 150 ms late. It has not been built. The request for a date would say how old its call is, and the engine would give the trim point that it knew 100 ms before that. A client whose answer took longer than 100 ms would ask again. An engine that was paused, cut off or just started would then give a date that is too early, and so refuse a reused ID once.

**Cost.** None so far.

**Tried in vain.** Dating that request by its arrival was dropped on paper. It covers a paused engine only until the client fails over, and no delay on the way.

**Test.** None.

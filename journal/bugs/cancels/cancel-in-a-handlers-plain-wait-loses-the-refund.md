# A cancel at a handler's plain wait loses the refund

**Found by:** A model acting as tester. It is open.

**How it showed:** A delivery failed, and its handler waited for the parcel's return before the refund. A cancel interrupted that wait.

**Why it is open:** Take a handler that waits for "returned" and then refunds, and one that waits for "new card" after a decline and then charges. They make the same calls and leave the same history. The first must not be interrupted, and the manual promises that the second is, or a cancel would never end it. Halting at such a wait, as the finder suggested, was tried in Python. The case then passed, but the second workflow failed in every run, and its undo never ran. So no default suits both. `cancellable=False` or `undo=` says which is meant.

A second model checked this, and agrees. It also weighed giving the cancel on trial, as [for a polling loop](cancel-never-reaches-a-polling-loop.md). Both handlers then end at once with `Cancelled`, and what they would have done next can't be seen without the signal. Ending the wait with a signal that follows the cancel would pass the case, but only while that signal comes before the next run, and would charge the new card of a cancelled order (reasoned).

**Test:** The case of this name, which is expected to fail.

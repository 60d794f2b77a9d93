# After a cold start, a cancel doesn't stop a failing charge (a regression of b3568e4b)

This was open in 0.3.0, as described here. [The rules that replaced the guessing](../../cancels-and-claims.md) ended it.

**Found by.** A model that tried to break the [fix for a proxy's slow repeat](patient-proxy-lets-the-refund-overtake-the-charge.md). That fix's story names this cost, by reasoning.

**Promise.** A cancel has a pending step called again only if another run may still be making it.

**How it shows.** A call waits 1.2 s for its function, and no proxy repeats anything. The bank declines the charge, the run fails, and the workflow is cancelled. The next run calls the charge again, the bank books it, and a workflow with no later operation completes. All three SDKs do so. With a wait of 0.1 s, it ends as cancelled and nothing is booked.

**Cause.** `Calls::on_answer` takes a second that the run doesn't account for as a sign of an earlier run.

**Earlier code.** The case passes with that condition taken out (measured, once in each SDK).

**Not fixed.** No code was tried. The dispatcher sees the same call, answer and times in both scenes, so another limit only trades one bug for the other. A claim that each call appends would tell them apart, at [a cost](repeating-proxy-lets-the-refund-overtake-the-charge.md).
The earlier fix stays, since its bug was worse. Here the charge is recorded, so the workflow can refund it. There it landed after its refund, and nothing showed that.

**Cost.** None, since nothing was changed.

**Test.** The case of this name.

# A proxy that repeats a call lets the refund overtake the charge

This was open in 0.3.0, as described here. [The rules that replaced the guessing](../../cancels-and-claims.md) ended it.

**Found by.** A model testing the clients named it as a lead, and the model that fixed [late calls](late-call-lets-the-refund-overtake-the-charge.md) wrote the case.

**Promise.** A refund can't overtake its charge.

**How it shows.** A proxy sends a call again by itself, and passes on the second answer. The first run is still in its charge. After a cancel, the next call says that no run overlaps, so the charge is recorded as cancelled and refunded, and then it lands.

**Cause.** The dispatcher sees one call and one answer, and a step leaves no record until it ends. So nothing shows the first run.

**Narrowed.** A repeat after the proxy's own timeout is [fixed](patient-proxy-lets-the-refund-overtake-the-charge.md). One within a second of the call, as after a reset connection or by hedging, is not.

**Tried in vain.**

- In code, in the Python SDK: a run that fails because a step's function failed leaves out `Metalog-Workflow: stopped`. The case then passes, blocking and under asyncio. But with no proxy at all, a cancel no longer stops a failing charge. With a timeout of 6 s, and a bank that refuses the charge until 3 s after the cancel, the bank booked the charge and the refund, where it books no charge today. If the bank stayed down, the cancel took 12.4 s instead of 0.2 s, with 8 further charges tried. Measured, one run each. That is a wrong answer in plain use, so it was not kept.
- On paper: each call appends a claim before its first step, and a repeat finds it. That is exact. It costs an append for each run, and a workflow that keeps failing would grow by a record for each call, which the dispatcher takes care to avoid.

**Cost.** None beyond that of the narrowing.

**Test.** The case of this name.

# A proxy that repeats a call lets the refund overtake the charge (open)

**Found by.** A model testing the clients named it as a lead, and the model that fixed [late calls](late-call-lets-the-refund-overtake-the-charge.md) wrote the case.

**Promise.** A refund can't overtake its charge.

**How it shows.** A proxy gives a slow call up, sends it again by itself, and passes on the second answer. The first run is still in its charge. After a cancel, the next call says that no run overlaps, so the charge is recorded as cancelled and refunded, and then it lands.

**Cause.** The dispatcher sees one call and one answer, and a step leaves no record until it ends. So nothing shows the first run.

**Not fixed.** No code was tried. A record before each step would show it, at twice the appends. So would always calling a pending step again after a cancel, which makes steps that the cancel should stop.

**Cost.** None, since nothing was changed.

**Test.** The case of this name, which is expected to fail.

# Retries never get past a function's second address

**Found by:** A model that tried to break [the return to the first address](dispatcher-stays-at-a-failing-address.md), at 87bb190e.

**Promise:** After a call that got no answer, new connections try the name's other addresses first.

**How it shows:** A name had three addresses, and the first two accepted connections and never answered, as a paused host with IPv4 and IPv6 does. One workflow's calls went to 1, 2, 1, 2, 1, 2, 1, and never to the healthy third.

**Cause:** 226c519b. The address that last gave no answer is also the place in the rotation. Every second retry times out at the first address, and so sets that place back. By reading, another workflow's call can get through if it begins just after a timeout at the second.

**Earlier code:** A build from before that commit went to 1, 2 and 3. a4a6fed stays at the first.

**Fix and cost:** None has been tried. A retry that goes back could leave the place alone.

**Test:** The case of this name, which is expected to fail.

**Fix.** A retry that went back to the first address no longer moves the others' place in the rotation. A first form did that only for broken connections, and missed timeouts, which end elsewhere.

**Cost.** None (reasoned).

**Test.** The case of this name, which failed before the fix.

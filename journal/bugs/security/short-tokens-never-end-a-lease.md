# A lease never ended if all tokens were shorter than it

**Found by.** A model acting as a tester.

**How it showed.** With tokens of 5 s and leases of 8 s, a dead function's job and lock were still taken after four leases.

**Cause.** Each token's object timed a lease from when it first saw that.

**Fix.** An engine keeps these times by tag, for all tokens (`LeaseTimes`).

**Test.** `Waiters.SeeALeaseEndThoughEachTokenExpiresWithinIt`.

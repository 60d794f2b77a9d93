# A tenant with small records got little of the last room

**Found by.** A model that tested an earlier fix.

**How it showed.** Beside a tenant that had filled the disks, one with records of 20 bytes was refused after it had taken 7% of what was left.

**Cause.** [The rule](../security/tenant-without-a-quota-fills-the-disks.md) charged a request's cost for the CPU, which counts 768 bytes for each record.

**Fix.** It charges the records' own bytes. That tenant now gets 35% (measured once).

**Test.** The case of this name.

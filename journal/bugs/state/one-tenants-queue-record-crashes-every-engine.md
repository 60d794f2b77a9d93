# One append and one `take` killed every engine

**Found by.** A model acting as a tester.

**How it showed.** A tenant appended a queue's value with a full lane of delayed jobs, whose last didn't exist. Its client repeated the `take` on each engine, and all died of SIGSEGV.

**Cause.** A full lane whose newest item is gone was cleared, after its due items had been collected for delivery. Delivering then followed a null pointer.

**Fix.** The collected items are filtered by the value, once nothing changes that any more. A parked list that may reach past the missing item stays.

Every other value that a tenant can write was then read for the same mistake. None followed a pointer, but three had no bound on the work that they cause on the engine's thread: a lane's open jobs, a parked list, and a lock's line. Each now has the bound that no engine exceeds. A lane with a job number of zero, or with an unknown phase, is malformed. Notes weren't changed: a tester's 12,000 forged ones had crashed nothing.

**Cost.** One lookup for each job that goes out.

**Test.** `Forgeries.AFullLaneWhoseLastJobIsMissingDeliversNoClosedJob`. `Forgeries.SpoilOnlyTheirOwnObjects` draws well-formed queues, lists, locks, keys and positions that point at what isn't there, beside erasures and trims. The fuzzer of objects couldn't have found this, since it runs no round against a log.

# A full platform that says 500 gave up to 731 of 1,000 healthy workflows a failure

**Found by:** `Gateway.APlatformThatThrottlesWithAnyErrorFailsNoWorkflow`, with other seeds.

**Cause:** Each dispatcher took the platform for full only while its own retries got through. One that lost every gap to another for 1.5 s stopped slowing down, and recorded its whole backlog. One with a single workflow left had no other retry to go by.

**Fix:** A dispatcher that meets errors and has retries served says so by a bid in its heartbeats, and the others count that as a served retry of their own.
Sparing the first 32 errors while another dispatcher wants places was tried first. It cured only the single workflow, and 2 of 200 seeds still failed. With the bid, none of 300 does (simulated).

**Cost:** While one dispatcher's retries get through, a workflow that always meets an error at another is shown only after twelve calls, as it would be at the first.

**Test:** `Gateway.AWorkflowThatLosesItsRacesToAnotherDispatchersRetriesHasNotFailed`.

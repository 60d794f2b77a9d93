# A false list could name another's trimmed tag

**Found by:** A model acting as tester, on the real programs.

**How it showed:** A tenant wrote an unsealed list of restarts that named another's customer, whose first record was trimmed. The erasure of the tenant's own tag was refused, and the refusal named the customer.

**Cause:** Nothing in the log tells such a list from one that release 0.6.0 wrote for a real copy.

**Fix:** The engine refuses a record of a list unless the token could have sealed it. The command line of 0.6.0 goes on working, since it needs that right for the copy anyway.

**Cost:** A false list that an engine of 0.6.0 took still gets the refusal with the warning. This case now lets the list be refused, and two older ones write theirs with the operator's token.

**Test:** `Rights.AListOfRestartsNamesOnlyCopiesThatTheTokenCovers`, and the case of this name.

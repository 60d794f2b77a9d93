# A forgotten key applied a repeat again, in spite of `after`

**Found by.** A model acting as a tester.

**How it showed.** A key was erased, released and forgotten. A repeat then brought the erased address back.

**Cause.** Reads by ID were exempt from the check of forgettings.

**Fix.** A search by ID that has an `after`, and finds nothing, is checked as any other read is.

**Cost.** An unused tag looks like a forgotten one, so an `after` that a forgetting has passed is also refused on a new key.

**Test.** `ObjectLosses.AForgottenKeyRefusesARepeatThatSaysWhenItsIdWasNew`.

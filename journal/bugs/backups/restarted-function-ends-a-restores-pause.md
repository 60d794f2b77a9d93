# A function that registered itself ended a restore's pause

**Found by.** A model acting as a tester.

**How it showed.** After a restore, the operator restarted a function that registers its URL as it starts. It then shipped an order that had been cancelled after the backup.

**Cause.** Every registration was stamped with the last restore, which is also how `functions resume` ends a pause.

**Fix.** A registration begins paused if a paused function covers its prefix, so it takes no workflow out of a pause. That includes a longer prefix, and another URL.

**Test.** `test_a_restore_pauses_it_and_no_other_function_gets_its_workflows`, and the case of this name.

# A forged parent made the server write to another tenant

**Found by:** a model testing tokens and tenants.

**How it showed:** A tenant's workflow named another tenant's as its `parent`, with the note `result`. An operator's `cancel --force` of the first
then ended the second. By the code, a census would have sent it notes of loss too.

**Cause:** The parent and the note's request ID were taken from the client's data, and used under the operator's or the dispatcher's wider rights.

**Fix:** The note must begin with `workflow/child/`, and the workflow's start must carry the parent's tag, for which the engine has checked the right.
Once a checkpoint has replaced the start, the parent's own history must have that start, with the note's key as its nonce. A census takes such a
child's parent only from the parent's history.

**Cost:** A forced cancel of a child that has made a checkpoint reads its parent's history, and needs the right to.

**Test:** The three tests about parents in tests/dispatcher/forgeries_test.cc.

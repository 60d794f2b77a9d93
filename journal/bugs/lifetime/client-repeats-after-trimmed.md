# The clients began again after a `trimmed` that forbade it

**Found by.** a model testing the clients.

**How it showed.** A repeat of an append was 0.3 s late, and a trim took the ID's record meanwhile. All three clients made a second record.

**Cause.** They began again with a new date whenever none of their own attempts was in doubt, even if the engine had found the ID. That hid another fault: a date could be a second old, so a new call just after a trim looked like such a repeat.

**Fix.** They begin again only if the error has `retry`, which it lacks when the ID was found. Three rules keep new calls from being refused in turn.

- A client uses a date for 100 ms.
- An engine acknowledges a trim 150 ms late, when the dates from before it have run out. That is the commit wait of a lease.
- An engine answers a request for a date after a fence, so it can't give a stale one.

Safety rests on none of these times. If they fail, as for a frozen client, a reused ID was refused once, until [a call was dated by its beginning](../records/slow-repeat-makes-a-second-record.md).

**Cost.** A trim takes 150 ms longer. An append that follows 100 ms without an append or a read first asks for its date, which takes a fence. Both are reasoned.

**Tried in vain.** Dropping the date only after the client's own trim would refuse every other client's reused IDs for a second. Sending the trim's age with the error would need a new message, and still lose a race of microseconds.

**Test.** `test_a_repeat_that_a_trim_overtakes_makes_no_second_record` in `tests/sdk/test_late_calls.py`, and `test_a_new_call_right_after_another_clients_trim_is_a_new_append`.

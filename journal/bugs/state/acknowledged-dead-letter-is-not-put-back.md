# A dead letter that was acknowledged before it was put back vanished

**Found by.** The model that fixed [the other order](dead-letter-that-is-put-back-is-lost.md).

**How it showed.** After `letter.ack()`, `put(letter.body, id=letter.id)` returned as a duplicate, and the job was in neither queue.

**Cause.** The job's ID stays taken.

**Fix.** That `put` fails with `id_reused`, and says to use a new ID. It can't be carried out: a producer's repeat is the same request, byte for byte, and must not revive a job that an operator has discarded. Such a repeat now gets the error too.
A letter's request ID is its job's number, and a job that was put back has the letter's. So the engine follows the job through its deaths. After a trim it goes by [the letter's request ID](repeated-put-is-told-to-run-its-job-again.md).

**Cost.** A repeated `put` takes one more read, and two for each death of its job.

**Test.** `test_a_dead_letter_that_was_acknowledged_is_not_put_back_in_silence` in tests/objects/test_queues.py.

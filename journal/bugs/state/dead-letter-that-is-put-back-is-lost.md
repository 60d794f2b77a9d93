# A dead letter that was put back under its own ID vanished

**Found by.** A model acting as a tester.

**How it showed.** The `put` returned with `duplicate`, and added nothing. Once the letter was acknowledged, the job was in neither queue.

**Cause.** A job's ID is the request ID of its item, and stays taken.

**Fix.** If the log knows a `put`'s ID, the engine looks for a dead letter with that ID which has been taken and not acknowledged. If there is one, the job is added again, once for that letter. Doing so for any dead letter would let a producer's repeat revive a job that an operator had discarded. For the same reason, a `put` after the acknowledgement [is refused](acknowledged-dead-letter-is-not-put-back.md): nothing tells it from such a repeat.

**Cost.** A repeated `put` takes one more read, and one for each letter that is taken.

**Test.** `test_a_dead_letter_that_was_taken_can_be_put_back_under_its_id_once` in tests/objects/test_queues.py.

# A late acknowledgement succeeded once its dead letter was trimmed

**Found by.** A model acting as a tester.

**How it showed.** A consumer outlasted a job's last lease. The letter was put back, acknowledged and trimmed. The consumer's `ack` then succeeded, and the job was delivered again.

**Cause.** [The search for the letter](acknowledged-job-becomes-a-dead-letter.md) took `trimmed` for no letter.

**Fix.** It then asks whether the letter's request ID is taken, as a repeated `put` does, and both use one function. It also looks for the job that was put back, which may outlast that ID.

**Cost.** A repeated acknowledgement takes a third read, and a refused append if later letters are trimmed.

**Test.** `ObjectLosses.NorDoesOneOfALetterThatIsTrimmed`, and the case of this name.

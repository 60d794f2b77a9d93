# Consumers that had waited long starved under trims

**Found by.** A model acting as a tester.

**How it showed.** With a retention, 8,000 consumers had waited for longer than `retention.ids`. A job then went to none of them for a minute.

**Cause.** A round's append has its lessees' oldest date, and the log refused that. Only those were asked for a new one, so each consumer spoiled two rounds in its turn.

**Fix.** Such a refusal asks every consumer whose date precedes the trim point. Their new `upto` is the tail, so that a further trim doesn't send them back again.

**Test.** `LateAttempts.OneRefusalAsksAllOutdatedConsumersForANewDate`.

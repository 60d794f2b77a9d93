# A quoted key matched an ID that has quotes in it

**Found by.** a model following up earlier testers' leads.

**How it showed.** An SDK appended with the ID `"charge"`, quotes included. An HTTP append with the quoted key `"charge"`, whose ID is `charge`, was told `duplicate`, and made no record.

**Cause.** 0.2.0 stored a quoted key with its quotes. For retries across that upgrade, the primary looked for both spellings, for ever and in every cluster.

**Fix.** It looks only for the ID itself.

**Cost.** An HTTP call with a quoted key that 0.2.0 has stored, and that is repeated after the upgrade, makes a second record unless its quotes are escaped. The changelog has that step.

**Tried in vain.** Matching only records from before the upgrade. Nothing marks that point: it looks like any other restart.

**Test.** `test_an_id_with_quotes_in_it_is_another_id` in `tests/http/test_records.py`.

# A purge during a rebuild drops released IDs

**Found by.** a model testing the core. It sent old appends again with their old dates, while replicas were wiped and restarted. Two such runs showed it, and then a script.

**How it showed.** A repeat of a held record's append began, and was held up. An append released the tag, and a trim took its records. A replica was rebuilt, another tag was erased meanwhile, and
the replica became the primary. The attempt then made a second record, where [it must fail](../../../docs/promises.md#late-appends) with `trimmed`.

**Cause.** A new replica copies its peer's held file and `HoldPoints`, and pulls the log afterwards. A purge rewrote that file at once (`ForwardCopier::tend_file`), and `Pass::plan` judged each tag by the events that
the replica had so far. The releasing record wasn't among them, so the tag had no `Taking`, and its IDs were left out. `ids_lost_before` didn't move, so nothing refused the attempt as too old. A release without a record was safe, since the file has its date.

Copying forward had the same fault, which only the simulator has shown. A peer's rewrite can store a hold that is newer than all that the new replica has heard of from the metalog. The replica then took itself for caught up,
saw no release before that hold, and dropped the earlier hold's IDs.

**Fix.** A pass keeps a hold as it is stored while the log lags the file. [The loss of held records](purge-during-a-rebuild-loses-held-records.md) has the rule, its cost and the ways that were rejected.

**Test.** The case of this name, and the `FileAheadOfLog` stories: a rewrite, a shift and a pass that copies forward, each with and without a restart. All fail without the fix.

# A purge during a rebuild drops released IDs

**Found by.** a model testing the core. It sent old appends again with their old dates, while replicas were wiped and restarted. Two such runs showed it, and then a script.

**How it showed.** A repeat of a held record's append began, and was held up. An append released the tag, and a trim took its records. A replica was rebuilt, another tag was erased meanwhile, and
the replica became the primary. The attempt then made a second record, where [it must fail](../../docs/promises.md#late-appends) with `trimmed`.

**Cause.** By reading. A new replica copies its peer's held file and `HoldPoints`, and pulls the log afterwards. A purge rewrites that file at once (`ForwardCopier::tend_file`), and `Pass::plan` judges each tag by the events that
the replica has so far. The releasing record isn't among them, so the tag has no `Taking`, and its IDs are left out. `ids_lost_before` doesn't move, so nothing refuses the attempt as too old. A release without a record is safe, since the file has its date.

**Fix.** None yet.

**Test.** The case of this name.

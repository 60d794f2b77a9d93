# An SDK cancels and starts a tag that is no workflow

**Found by.** A model that read the code behind the clients and the calls of functions, and tried it on real processes.

**Promise.** `cancel` "returns false if it hasn't begun" (docs/workflows.md).

**Harm.** A plain tag has a JSON record with the request ID `input`, and `show` says that it is no workflow. Python's `cancel` returns true and appends a note to it. `start` returns false, yet appends `workflow/start`, holds the tag, and so hands it to the cluster. Every time. With another ID, `cancel` returns false. By reading, TypeScript does both, and the command line and HTTP hand the tag over too.

**Cause.** dbbc160 gave only `show` and `unfinished` [the server's rule](../workflows/plain-input-passes-for-a-workflow.md). `_cancel` in `_entry_points.py` and `_adopt` in `_starting.py` go by `open_if_kept`, which takes any `input`. `adopt` in `src/server/workflows/history/requests.cc` doesn't look at `evidence`.

**Previous release.** Wrong too, at a4a6fed with Python.

**Fix.** A cancel and a hand-over use the rule that `show` does, in both SDKs, and the engine's hand-over asks for evidence of a workflow.

**Cost.** None (reasoned).

**Test.** The case of this name, which failed before the fix.

# A forgetting has a live workflow's fresh signal refused as too old

**Found by:** A model that tried to break [the rule for unheld runs](unheld-run-starves-beside-signals.md), at 87bb190e.

**Promise:** An attempt is too old only after a long delay, or if its workflow's tag was forgotten while the call lasted.

**How it shows:** An HTTP client took its date, a trim forgot other tags, and 0.3 s later its signal to a held, waiting workflow got 410 `trimmed`, with `retry`. So did a cancel, and an append to a plain tag that had a record `input` and a later, kept one.

**Cause:** 6047666b. `rule_on_forgotten_workflow` asks whether a forgetting has passed the tag's `input` since the date, and not whether it forgot the tag. The native clients begin such a call again by themselves, by reading.

**Earlier code:** A build from before that commit accepts all three.

**Fix and cost:** None has been tried. A tag that wasn't forgotten still has its marker of lost records.

**Test:** The case of this name, which is expected to fail.

**Fix.** The call passes if the tag's marker is valid and lies below the first forgetting that passed the input. The tag has then outlived that forgetting, since a later life's records lie past it. A second trim of the tag during the call can still bring the refusal, which allows a retry.

**Cost.** One more lookup, only for a call that a forgetting overtook (reasoned).

**Test.** The case of this name, which failed before the fix.

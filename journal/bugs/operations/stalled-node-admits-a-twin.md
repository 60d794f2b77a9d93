# A node that had stalled could admit a twin

**Found by.** a model that looked for why the tests of twins can fail under stalls.

**How it showed.** It wasn't seen on real processes: 360 runs of `Twins.TheNewcomerIsRefusedWhileTheIncumbentAnswers`, each stopped once for 1.1 s, all passed (measured). The window is the time between a question and its answer.

**Cause.** A node asks the incumbent whether it still runs, and admits the newcomer after a second of silence. Its own stall counted as that silence, though the answer might be waiting unread. The wrong one of the two then halted.

**Fix.** At most 250 ms count between two dials of the newcomer.

**Cost.** A newcomer whose dials are more than 250 ms apart needs five of them to replace a silent incumbent (reasoned). An incumbent that is itself stalled for a second is still displaced, as it must be.

**Test.** `NameCheck.AStallIsNotTakenForTheIncumbentsSilence` in `tests/runtime/twins_test.cc`.

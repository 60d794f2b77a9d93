# Open: shorter window of ids applies unnoticed

**Found by:** a model acting as a tester. This is its report.

docs/lifetime.md, under the heading that covers `retention.ids`: "While their files differ, the longest retention applies", and docs/operations.md says that `--check` fails then. Two sequencers had an hour, and the leader a second. A repeat made a second record after 8 s, and the check passed. docs/configuration.md describes this rightly.
Cause: `WindowKeeper` gets the leader's own `options.id_window`.
Suggested fix: agree on it as on the other retentions.

**State:** No fix has been built yet.

**Test:** The case of this name, which is expected to fail.

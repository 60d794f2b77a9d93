# The command line took a script's slip for a value

**Found by.** A model following the manual as a new user, among the manual's untrue statements and its leads.

**How it showed.** On real processes:
- `metalog workflows start ID "$INPUT"` with the variable unset started the workflow with null, which can't be taken back. So did `-` after a pipe that gave nothing, and so did `signal`.
- `metalog config --shards 010` made 8 shards, a number that can never be changed. `--data-dir ""` put the data in `/`, and `--secret-file ""` wrote a cluster with no secret. `metalog secret ""` printed the secret.
- `metalog config --storage 1` failed, though the manual gives it the flags of `up`, where f is then 0.
- `metalog status` printed the log's errors without their code.

**Cause.** The record commands had strict validators, and the commands that set a cluster up used CLI11's own, which reads a leading zero as octal and takes an empty word. An empty value and a missing one were the same
string. The rule for f was in `up` alone.

**Fix.** Every whole number goes through `whole_number`, and those paths through `not_empty`. A workflow's value defaults to `null`, and an empty one is refused. The rule for f is in the flags that both commands share.
`ask_sequencer` names the code. An HTTP request with no body still means null, since it has no other way to leave the value out.

**Cost.** A script that passed `""` on purpose must leave the word out. The changelog says so.

**Test.** `tests/commands/test_options.py`. All five failed before the fix.

# A held tag with a record named `input` was listed as a running workflow

**Found by** a model following the manual as a new user.

**How it showed.** `workflow.unfinished` gave a plain tag as `running`, and so did `show`. A program that resumes what it lists would have run a workflow there.

**Cause.** The SDKs went by the request ID alone. [The server's fix](../cancels/forced-cancel-releases-a-plain-tag.md) had left them out.

**Fix.** They apply the server's rule: an input names its format, or has nothing but its value.

**Cost.** None. A plain record that is `{}` or has only `value` can't be told from an input of format 1.

**Test.** `test_a_record_with_the_id_input_makes_no_workflow` in `tests/sdk/test_busy_tags.py`, and its twin for Node. Both run on a real cluster, and failed without the fix.

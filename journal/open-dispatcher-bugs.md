# Three bugs of the dispatcher that are still open

None has had a real attempt. These notes are reasoning, and each bug has its case in tests/cases.

**`cancel-all-skips-self-run-workflows`.** Lists and bulk calls go by the tables, which have only workflows with a start note. A walk through the held tags finds the others, but it reads every key and lock under the prefix, and the console lists every few seconds. The sound fix is a note that `run` appends with the input, and a mark in the table that says not to call that workflow. That changes both SDKs and the saved table.

**`keyed-limit-floods-the-log-with-heartbeats`.** Each beat repeats the bid of every open key. With the case's 900 open keys that is about 27 KB for each of two engines, so the regular beats alone outweigh the workflows' 1.1 MB, and slowing the early ones can't be enough. Beats must carry only the changed bids, behind a version. A reader must merge them into the member's last bids, and a newcomer, or a reader behind a trim, must know that it lacks some and get a full beat. By the same arithmetic, a beat passes a record's limit at about 16,000 open keys on one engine.

**`one-deploy-runs-all-steps-in-single-file`.** A deploy and a crashing neighbour leave the same claims. So last attempts must stay alone, or a crashing step would fail healthy workflows, which `crashing-step-ignores-its-attempts` forbids. Steps without `attempts` could double their places after each good call, once the SDKs' answer 409 says whether the attempt is the last.

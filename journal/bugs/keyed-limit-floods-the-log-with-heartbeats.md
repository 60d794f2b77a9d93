# Open: keyed limit floods the log with heartbeats

**Found by:** a model acting as a tester. This is its report.

configuration.md: "the dispatchers append a few records a second of their own."
3,000 workflows each ran one step of 3 s under `customer/KEY`, about 900 at once, with two engines. In 19 s the dispatchers appended 1,692 records of 34 MB, and the workflows 1.1 MB. With one key it is 0.3 MB. No quota counts this, and under `retention.size` it would push users' records out.
Cause: `Roster::beat` (roster.cc) repeats the bid of every open key, and `Roster::hurry` beats for each new key, up to 250 times a second.
Suggested fix: put only the changed bids into an early beat, or give each key's pool a tag of its own.
Elsewhere: by arithmetic, a beat passes a record's limit at about 16,000 open keys on one engine.

**State:** No fix has been built yet. [Another entry](../open-dispatcher-bugs.md) weighs the options.

**Test:** The case of this name, which is expected to fail.

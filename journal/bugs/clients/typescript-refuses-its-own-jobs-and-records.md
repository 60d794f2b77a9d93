# The TypeScript SDK refused its own jobs and records

**Found by.** A model acting as a tester of [the check of options](typescript-ignores-unknown-options.md).

**How it showed.** `queue.putMany(letters)`, with taken dead letters, and `appendBatch(tag, page.records)` threw a `TypeError`. Both work with 0.6.0, and their types fit, so `tsc` wouldn't have warned before a deploy.

**Cause.** Each job and entry is checked as options are, and these have further fields, such as `receipt` and `seq`.

**Fix.** A job with a `receipt`, and an entry with a `seq`, may have the other fields of their types. Leaving such objects unchecked would have let `{ ...letter, delay: 60 }` pass. Allowing those fields everywhere would have let an entry's `tag` be ignored.

**Cost.** None. A program's own further fields are still refused.

**Test.** `tests/sdk/node_options.js`.

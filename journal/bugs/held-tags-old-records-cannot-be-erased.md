# Open: held tags old records cannot be erased

**Found by:** a model acting as a tester. This is its report.

docs/lifetime.md: it "erases the tag's records up to `--upto`". docs/promises.md: under a held tag "all promises still apply". docs/errors.md allows `conflict` for an erasure that "came too late".
Once a trim has passed any later record of a held tag, a new `erase --upto N` always fails: "the call is too old". So its old data can be erased only together with all its newer records below the trim point.
Cause: `Boundaries::look_for_trimmed` gives up, since the digests of spared records need their batches, which are freed. By reading, it also refuses any tag once a forgetting has passed N.
Suggested fix: spare trimmed records by number in held files, and keep their digests there. Or state the limit, and name it in the error.

**State:** No fix has been built yet. [Another entry](../open-bugs-of-the-log.md) weighs the options.

**Test:** The case of this name, which is expected to fail.

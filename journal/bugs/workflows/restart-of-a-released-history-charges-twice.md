# Restart of a released history charges twice

**Found by:** a model acting as a tester. This is its report.

D15. `restart-gives-an-inner-step-in-doubt-a-new-key` and `restart-takes-the-patched-path-and-charges-twice` both still charge twice if 0.4.0's SDK ran the failed workflow. Rule 2 says to refuse such a history "if a step in doubt has claims without `patches`", but `Copier::check_prefix` only refuses formats below 5. The inner step has no claim, so it gets a new key, and the copied closed claim lacks `patches`, so the SDK takes it as void. Suggested fix: refuse. Or give the copied claim `"patches":[]`, and let steps within a resumed step derive their keys from the original's ID.

**Fix and test:** They are those of [restart-gives-an-inner-step-in-doubt-a-new-key](../state/restart-gives-an-inner-step-in-doubt-a-new-key.md). The case of this name passes.

# A plain `result` that looks like a real one ends a workflow (open)

**Found by:** The model that fixed [the general case](plain-result-ends-a-workflow.md), as the limit of its fix.

**How it shows:** A program appended `{"value": "passed"}` to a waiting workflow's tag, under the ID `result`. The workflow counted as completed with that value.

**No fix exists** while release 0.2.0 may finish a workflow. Its SDK ends one with just such an append: that ID, that form, and no release. The shard gets the same request in both cases, and must take one of them.

**Also left:** Once a trim has taken a workflow's first round, the shard finds no `input`, and takes any data. The newest checkpoint would do as evidence, but its ID has the round, so finding it takes a scan of the tag. That wasn't built.

**Cost:** None, since nothing was changed.

**Test:** The case of this name, which is expected to fail.

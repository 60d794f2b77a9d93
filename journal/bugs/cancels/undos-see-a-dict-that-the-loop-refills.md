# Python's undos each saw the last item of a dict that their loop refilled

**Found by:** A model acting as tester.

**Cause:** The check compared only which object a variable named, and looked for a loop only around the undo's own definition.

**Fix:** It compares [what the undo reads](../../values-and-names.md#what-a-python-undo-reads), and also looks at the loops around the step's call.

**Cost:** A step with an undo takes about 0.2 ms more (measured once, on a busy machine). An undo that passes on a whole object stops if the loop overwrites any part of it.

**Test:** `tests/sdk/test_loop_undos.py`.

# Nested TaskGroups lost their refunds on Python 3.13

**Found by:** A model that tried to break the second set of fixes of cancelling.

**How it showed:** Each task of a group waited in a group of its own, and refunded in `except*`. After a cancel none was refunded. On 3.12 all were.

**Cause:** The inner and outer groups were told of their failures together, so the outer cancelled each task before its handler began. Up to 3.12, an inner group swallows that.

**Fix:** Groups are told one at a time, the youngest first.

**Cost:** None. Reasoned.

**Test:** The case of this name, which needs Python 3.13, and `tests/sdk/test_workflow_cancels.py`, `test_an_outer_group_awaits_the_handlers_of_inner_ones`.

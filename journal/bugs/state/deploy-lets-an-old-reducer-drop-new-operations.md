# A rolling deploy lost confirmed operations on a key

**Found by.** A model acting as a tester.

**How it showed.** A deploy taught a reducer one more operation. Of 200 that were confirmed, 105 to 136 counted.

**Cause.** The engine gave one caller the operations of all who had its token and `version`, so an old process ran its reducer on a new one's operations.

**Fix.** Each `apply` names its reducer, and a turn has only operations with the holder's name. [The decision](../../one-reducer-in-a-turn.md) has the options.

**Cost.** A hot key that many processes share is slower, unless they give a `reducer_id`. The decision has the figures.

**Test.** `ObjectStories.ATurnHasOnlyTheOperationsOfItsOwnReducer`, `tests/objects/test_state.py` and `node_objects.js`. The recorder runs two releases side by side.

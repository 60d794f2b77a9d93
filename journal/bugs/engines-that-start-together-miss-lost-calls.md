# Open: engines that start together miss lost calls

**Found by:** A model acting as tester.

**How it shows:** Both engines are killed, and started at the same moment. In 4 of 28 such restarts, a limit of eight then had 12 or 13 calls. With the starts 50 ms or more apart, none of 30 did.

**Cause:** One engine's partitions are never searched for the lost calls. Why is not confirmed. `Roster::take_members` begins no search if the last heartbeat doesn't name this engine, and that may be the other's first.

**Left to try:** Also search if that heartbeat says that its sender is searching. No attempt has been made.

**Test:** The case of this name, which is expected to fail. It is a race, so it sometimes passes.

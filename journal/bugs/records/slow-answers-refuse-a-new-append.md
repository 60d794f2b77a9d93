# Slow answers got a new append refused

The Python form of [busy-event-loop-refuses-a-new-append](busy-event-loop-refuses-a-new-append.md), which has who found it, its cause, its fix and the cost. The case of this name tests it.

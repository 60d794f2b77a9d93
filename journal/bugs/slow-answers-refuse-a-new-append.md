# Slow answers get a new append refused (open)

The Python form of [busy-event-loop-refuses-a-new-append](busy-event-loop-refuses-a-new-append.md), which has who found it and its cause. No fix has been tried. The case of this name is expected to fail.

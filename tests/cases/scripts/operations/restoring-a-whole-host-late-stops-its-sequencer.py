"""As restoring-a-halted-storage-nodes-host-stops-its-sequencer, but the operator restores the whole host."""

from kit.case import vary

vary("restoring-a-halted-storage-nodes-host-stops-its-sequencer", "--whole-host")

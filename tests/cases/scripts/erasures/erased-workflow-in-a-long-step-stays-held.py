"""As erased-workflow-with-many-signals-stays-held, but its checkpoint is followed by a long step."""

from kit.case import vary

vary("erased-workflow-with-many-signals-stays-held", "--slow")

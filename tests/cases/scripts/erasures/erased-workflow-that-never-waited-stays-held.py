"""As erased-workflow-with-many-signals-stays-held, but the account hasn't waited since its checkpoint."""

from kit.case import vary

vary("erased-workflow-with-many-signals-stays-held", "--busy")

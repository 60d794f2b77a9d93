"""As plain-result-ends-a-workflow, with an append that also releases the tag."""

from kit.case import vary

vary("plain-result-ends-a-workflow", "--release")

"""As plain-result-ends-a-workflow, after a checkpoint and a trim of the workflow's first round."""

from kit.case import vary

vary("plain-result-ends-a-workflow", "--trimmed")

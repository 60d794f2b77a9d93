"""As plain-result-ends-a-workflow, with a record whose data has a result's form."""

from kit.case import vary

vary("plain-result-ends-a-workflow", "--lookalike")

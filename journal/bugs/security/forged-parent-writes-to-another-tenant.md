# A forged parent wrote to another tenant

**Found by** a model testing tokens and tenants.

**How it showed.** A tenant started workflows whose input named another tenant's workflow as the parent. The handler then wrote the tenant's value as that workflow's `step/charge`, and an operator's `cancel --force` wrote its `result`.

**Cause, fix, cost and test.** It had two causes, and each has its own account: [in the SDKs](forged-parent-writes-to-another-tenant-through-a-handler.md), and [in a forced cancel](forged-parent-in-a-forced-cancel.md).

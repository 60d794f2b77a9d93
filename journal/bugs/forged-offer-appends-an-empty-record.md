# A forged offer has an empty record appended to another tenant's key

**Found by:** A model. It is open.

**How it showed:** A tenant's own key had an offer that named `billing/42` and its last number. An operator's `erase --key` of the first key appended an empty fence to `billing/42`.

**Why it is open:** An offer without a seal [can't be told from a real one of 0.4.0](forged-offer-writes-to-another-tenant.md).

**Test:** The case of this name, which is expected to fail.

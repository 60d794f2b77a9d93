// The tenants' quotas, and the bytes that each has stored.
#pragma once

#include <vector>

#include "server/ordering/entry.h"

namespace metalog {

struct QuotaAccount {
  // Bytes that were appended up to `tail`, and after the bucket before.
  struct Bucket {
    SeqNum tail;
    uint64_t bytes = 0;
  };

  uint64_t stored_bytes() const;

  TenantId tenant{};
  wire::Quota quota;
  std::vector<Bucket> buckets;  // From the trim point on at which `held_bytes` were counted.
  uint64_t held_bytes = 0;
};

struct Quotas {
  // Null if the tenant has no quota.
  const QuotaAccount* find(TenantId tenant) const;
  void set(const wire::Quota& quota, MetaIndex index);
  void add(const entry::QuotaUse& use, SeqNum tail);

  MetaIndex version;                   // The entry that last set one.
  std::vector<QuotaAccount> accounts;  // By rising tenant.
};

// The last report that was filed for each of the engines' loops that have reported most lately.
struct ReportReceipts {
  struct Receipt {
    BootId boot{};
    uint64_t number = 0;
    MetaIndex index;
  };

  bool covers(const entry::ReportId& report) const;
  void add(const entry::ReportId& report, MetaIndex index);

  std::vector<Receipt> kept;  // By rising boot.
};

}  // namespace metalog

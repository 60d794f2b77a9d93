#pragma once

#include "client/json/answers.h"
#include "common/base/text.h"
#include "common/wire/quota.h"

namespace metalog::http {

inline std::string json_of(const std::vector<wire::QuotaStatus>& quotas) {
  const auto limit = [](uint64_t value) { return value == 0 ? "null" : text(value); };
  std::string list;
  for (const auto& [quota, rate, stored_bytes, held_bytes] : quotas) {
    std::string prefixes;
    for (const std::string& prefix : quota.prefixes)
      prefixes += (prefixes.empty() ? "" : ",") + json::quoted(prefix);
    list += text(list.empty() ? "" : ",", R"({"tenant":)", json::quoted(quota.tenant), R"(,"rate":)",
                 limit(quota.rate), R"(,"stored_bytes":)", limit(quota.stored_bytes), R"(,"prefixes":[)",
                 prefixes, R"(],"usage":{"rate":)", rate, R"(,"stored_bytes":)", stored_bytes,
                 R"(,"held_bytes":)", held_bytes, "}}");
  }
  return '[' + list + ']';
}

}  // namespace metalog::http

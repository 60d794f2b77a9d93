#include "server/backup/continuous/bucket.h"

#include <cerrno>

#include "common/base/text.h"

namespace metalog::backup {
namespace {

Status expect_refusal(const Status& put) {
  if (!put) return put.failure().error_number == EEXIST ? Status() : put;
  return Failure{
      "the store ignores the conditions If-None-Match and If-Match, so two writers could destroy the backup. "
      "Use a store that obeys them"};
}

}  // namespace

Status create(Bucket& bucket, const std::string& key, Bytes bytes) {
  Status put = bucket.put(key, bytes, "");
  if (put || put.failure().error_number != EEXIST) return put;
  const Result<Stored> found = bucket.get(key, Bucket::kWhole);
  if (!found) return found.failure();
  return found->bytes == bytes ? Status() : put;
}

Status probe(Bucket& bucket, uint64_t random_id) {
  const std::string name = text(std::hex, random_id);
  const std::string key = "probes/" + name;
  const auto try_conditions = [&]() -> Status {
    if (Status made = create(bucket, key, "first"); !made) return made;
    if (Status refused = expect_refusal(bucket.put(key, "second", "")); !refused) return refused;
    const Result<Stored> first = bucket.get(key, Bucket::kWhole);
    if (!first) return first.failure();
    if (Status replaced = bucket.put(key, "third", first->version); !replaced) return replaced;
    return expect_refusal(bucket.put(key, "fourth", first->version));
  };
  const Status obeys = try_conditions();
  const Status removed = obeys || obeys.failure().error_number != ETIMEDOUT ? bucket.remove(key) : Status();
  return obeys ? removed : obeys;
}

Result<std::vector<std::string>> list_all(Bucket& bucket, const std::string& folder, std::string after) {
  std::vector<std::string> names;
  for (;; after = names.back()) {
    const auto page = bucket.list(folder, after, Bucket::kMostListed);
    if (!page) return page.failure();
    names.insert(names.end(), page->begin(), page->end());
    if (page->size() < Bucket::kMostListed) return names;
  }
}

Result<bool> remove_some(Bucket& bucket, const std::string& folder, const std::string& after) {
  const auto names = bucket.list(folder, after, Bucket::kMostListed);
  if (!names) return names.failure();
  for (const std::string& name : *names) {
    if (Status removed = bucket.remove(text(folder, '/', name)); !removed) return removed.failure();
  }
  return names->size() == Bucket::kMostListed;
}

}  // namespace metalog::backup

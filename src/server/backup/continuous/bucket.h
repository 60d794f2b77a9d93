// An object store, or a folder that acts as one. A key is a path with slashes. All calls block, and any
// threads may make them at once. Each sees what earlier ones have done. A change that fails may still happen,
// also later. ETIMEDOUT means that the store is busy or gave no answer, so that a repeat may succeed.
#pragma once

#include <string>
#include <vector>

#include "common/base/buffer.h"
#include "common/base/result.h"

namespace metalog::backup {

struct Stored {
  std::string bytes;
  std::string version;  // It changes with the bytes. Only a whole object comes with one.
};

class Bucket {
 public:
  static constexpr size_t kMostListed = 1000;
  static constexpr uint64_t kWhole = 0;

  virtual ~Bucket() = default;

  // At most the `first_bytes`. ENOENT means that this key is missing, and nothing else.
  virtual Result<Stored> get(const std::string& key, uint64_t first_bytes) = 0;
  // The key must have that version, or be missing if it is empty. Otherwise it fails with EEXIST.
  virtual Status put(const std::string& key, Bytes bytes, const std::string& version) = 0;
  // The key may be missing. No old version of it stays.
  virtual Status remove(const std::string& key) = 0;
  // For stores that keep what `put` has replaced, or could get it back by a power cut.
  virtual Status remove_old_versions(const std::string& /*key*/) { return {}; }
  // For stores that keep a part of what a killed writer was putting.
  virtual Status remove_abandoned() { return {}; }
  // Makes a place that is missing, if the store can. No other call does, since it may only be unmounted.
  virtual Status make_place() { return {}; }
  // The first `limit` names in the folder that follow `after`, in order. It has fewer only if no more follow.
  virtual Result<std::vector<std::string>> list(const std::string& folder, const std::string& after,
                                                size_t limit) = 0;
  // How many reads are worth having under way beside the awaited one, each on a thread of its own.
  virtual size_t reads_ahead() const { return 16; }
  // Makes the calls that are under way, and all later ones, fail soon.
  virtual void cancel() {}
};

// As `put` for a missing key. It also succeeds if an earlier attempt has stored the same bytes.
Status create(Bucket& bucket, const std::string& key, Bytes bytes);
// Fails unless the store obeys the conditions of `put`, and lets objects be listed and removed. Attempts with
// one ID leave at most one object behind.
Status probe(Bucket& bucket, uint64_t random_id);
Result<std::vector<std::string>> list_all(Bucket& bucket, const std::string& folder, std::string after = "");
// Removes the first names that follow `after`, and says whether more may be left.
Result<bool> remove_some(Bucket& bucket, const std::string& folder, const std::string& after = "");

}  // namespace metalog::backup

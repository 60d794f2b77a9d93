// Reads many scattered entries of a loop's log for work in the background. A read of the disk costs far more
// than a further block in it, so all the shards' requests are served together, in the log's order.
#pragma once

#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "server/storage/log/log.h"

namespace metalog::storage {

class BulkReader {
 public:
  // Dropping it cancels it. Its entries must stay in the log until then.
  class Request {
   public:
    explicit Request(std::vector<Location> locations);

    bool done() const { return places_.size() == locations_.size(); }
    // Nothing for an entry that was damaged, or wasn't asked for.
    std::optional<Bytes> find(Location location) const;

   private:
    friend class BulkReader;
    static constexpr size_t kDamaged = SIZE_MAX;

    // False if some are still loading.
    bool take_loaded(Log& log);

    std::vector<Location> locations_;  // Rising.
    size_t started_ = 0;               // So many of them are loading or read.
    std::vector<size_t> places_;       // In `bytes_`, for those that are read.
    std::string bytes_;
  };

  explicit BulkReader(Log& log) : log_(log) {}

  std::shared_ptr<const Request> start(std::vector<Location> locations);
  // True if it needs another turn at once, or has finished a request. Otherwise it waits for a load.
  bool poll();

 private:
  void start_wave(const std::vector<std::shared_ptr<Request>>& requests);

  Log& log_;
  std::vector<std::weak_ptr<Request>> requests_;
  std::optional<uint64_t> awaited_loads_;
};

}  // namespace metalog::storage

// Reads many scattered entries of a loop's log for work in the background. A read of the disk costs far more
// than a further block in it, so all the shards' requests are served together, in the log's order.
#pragma once

#include <memory>
#include <optional>
#include <vector>

#include "server/storage/log/log.h"

namespace metalog::storage {

class BulkReader {
 public:
  // Dropping it cancels it. Its entries must stay in the log until then.
  class Request {
   public:
    explicit Request(std::span<const Location> locations);

    bool done() const { return taken_ == content_->copies.size(); }
    // The nth that was asked for. Empty if it was damaged.
    Bytes entry(size_t index) const { return entries_[index]; }

   private:
    friend class BulkReader;

    // A job may outlive the request.
    struct Content {
      std::unique_ptr<char[]> bytes;  // In the order in which they were asked for, and will be used.
      std::vector<Log::Copy> copies;  // By rising position.
    };

    // False if some are still loading.
    bool take_loaded(Log& log);

    const std::shared_ptr<Content> content_ = std::make_shared<Content>();
    std::vector<Bytes> entries_;
    size_t offered_ = 0;  // So many of the copies have been offered to a job,
    size_t started_ = 0;  // so many are at least loading,
    size_t taken_ = 0;    // and so many have ended.
  };

  // Someone will soon ask for entries from this position on. So no request is served past it for now.
  struct Intent {
    uint64_t position = 0;
    Time until{};
  };

  explicit BulkReader(Log& log) : log_(log) {}

  std::shared_ptr<Intent> new_intent();

  std::shared_ptr<const Request> start(std::span<const Location> locations);
  // True if it needs another turn at once, or has finished a request. Otherwise it waits for the disk, or
  // for an intent.
  bool poll(Time now);

 private:
  using Requests = std::vector<std::shared_ptr<Request>>;

  // For a job, it takes those below `horizon`. Otherwise it takes what jobs have left.
  static std::vector<Log::Copy*> take_lowest(const Requests& requests, bool is_for_job,
                                             uint64_t horizon = UINT64_MAX);
  // False if an intent holds all the requests up.
  bool start_job(const Requests& requests, Time now);

  Log& log_;
  std::vector<std::weak_ptr<Request>> requests_;
  std::vector<std::weak_ptr<const Intent>> intents_;
  bool has_job_ = false;
  std::optional<uint64_t> awaited_loads_;
};

}  // namespace metalog::storage

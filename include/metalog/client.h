// Metalog's C++ client, with blocking calls and futures.
#pragma once

#include <atomic>
#include <functional>
#include <future>

#include "metalog/cursor.h"
#include "metalog/types.h"

namespace metalog::client {

// Any number of threads may use one client at once. It runs a Session (metalog/session.h) on a thread of its
// own, so their operations share a connection, and are retried in the same way. Pages own their bytes.
//
// A forked child gets a thread and connections of its own. Futures from before the fork belong to the parent.
class Client {
 public:
  explicit Client(Options options);
  // Pending operations fail as `unavailable`.
  ~Client();

  std::future<Reply<Appended>> append_async(const Append& append);
  std::future<Reply<Appended>> append_async(const Batch& batch);
  std::future<Reply<Page>> read_async(const Read& read);

  Reply<Appended> append(const Append& append) { return append_async(append).get(); }
  Reply<Appended> append(const Batch& batch) { return append_async(batch).get(); }
  Reply<Page> read(const Read& read) { return read_async(read).get(); }
  // The last record with this tag, or of the whole log.
  Reply<std::optional<Record>> latest(std::string_view tag = {});
  // The last sequence number.
  Reply<uint64_t> tail();
  // The value is empty.
  Reply<std::string> trim(const Trim& trim);
  // Returns only once the tags are forgotten too, however long that takes.
  Reply<std::string> trim_and_wait(const Trim& trim);
  // The value is empty.
  Reply<std::string> release(const Release& release);
  Reply<HeldPage> held(const ListHeld& list);
  Reply<Erased> erase(const Erase& erase);
  // Repeats it until it is purged, however long that takes. The timeout is for each repeat.
  Reply<Erased> erase_and_wait(Erase erase);
  Reply<ApiAnswer> api(const ApiCall& call);
  // Passes an encoded command to the leading sequencer, and gives its encoded result.
  Reply<std::string> admin(std::string_view command);

  // Gives each of the cursor's pages to `visit`, until that returns false, and fetches one page ahead
  // meanwhile. After an error the cursor stands behind the last page visited, so the call can be repeated.
  // If `visit` throws, the cursor stands before that page.
  [[nodiscard]] std::optional<Error> for_each_page(Cursor& cursor,
                                                   const std::function<bool(const Page&)>& visit);

 private:
  class Worker;
  Worker& worker();

  std::atomic<Worker*> worker_;
};

}  // namespace metalog::client

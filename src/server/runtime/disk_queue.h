// One loop's disk work in flight. Only that loop's thread may call it.
#pragma once

#include <functional>
#include <memory>
#include <vector>

#include "common/actor/actor.h"
#include "server/runtime/mailbox.h"
#include "server/runtime/transfer.h"
#include "server/runtime/workers.h"

struct io_uring;

namespace metalog {

// Where the kernel refuses io_uring, as in most containers, threads take its place.
enum class DiskBackend { kUring, kThreads };

class DiskQueue {
 public:
  static constexpr size_t kJobThreads = 4;

  explicit DiskQueue(DiskBackend wanted, size_t job_threads = kJobThreads);
  ~DiskQueue();

  DiskBackend backend() const { return ring_ ? DiskBackend::kUring : DiskBackend::kThreads; }
  // One of these is readable while there is something to deliver.
  std::vector<int> fds() const;
  size_t in_flight() const { return in_flight_; }
  bool is_syncing() const { return syncs_in_flight_ > 0; }
  // One that becomes readable when a sync finishes. It is -1 if none runs, or if reads would also do that.
  int fd_for_syncs() const;
  void describe(Health& health) const;

  void start_transfer(const Transfer& transfer, std::function<void(Status)> done);
  void start_job(std::function<void()> job, std::function<void()> done);

  // Hands the transfers that were started to the kernel, with one system call.
  void submit();
  // Runs the callbacks of what has finished, and returns how many. Doesn't block.
  size_t deliver();
  // For programs without an event loop: submits, and blocks until it has delivered something. Returns at
  // once if nothing is in flight.
  void wait();
  // Waits for all that is in flight, and drops the callbacks.
  void abandon();

 private:
  struct Work;

  void count(const Work& work);
  void start_on(Workers& workers, std::unique_ptr<Work> work);
  void put_on_ring(std::unique_ptr<Work> work);
  void reap(std::vector<std::unique_ptr<Work>>& finished);

  std::unique_ptr<io_uring> ring_;
  size_t on_ring_ = 0;
  size_t in_flight_ = 0;
  size_t syncs_in_flight_ = 0;
  bool abandoning_ = false;
  uint64_t syncs_ = 0;
  uint64_t slow_syncs_ = 0;
  Duration sync_time_{};
  Mailbox<std::unique_ptr<Work>> finished_;
  Workers transfer_threads_;
  Workers job_threads_;
};

}  // namespace metalog

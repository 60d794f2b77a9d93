#include "server/objects/taken_letters.h"

#include "server/objects/parking.h"

namespace metalog::objects {
namespace {

constexpr size_t kMostReadsAtOnce = 64;
constexpr Duration kKeptWhenIdle = 10s;

}  // namespace

Task<Reply<TakenLetters::Found>> TakenLetters::find(std::string job) {
  wake();
  return from_callback<Reply<Found>>([&](const auto& done) { askers_.emplace_back(std::move(job), done); });
}

Task<Done> TakenLetters::run() {
  while (!askers_.empty()) {
    const Askers askers = std::exchange(askers_, {});
    const Reply<Found> found = co_await catch_up();
    std::map<Bytes, uint64_t> newest;
    for (const auto& [seq, job] : jobs_) newest[job] = seq;
    for (const auto& [job, done] : askers) done(found ? Reply(Found{found->letters, newest[job]}) : found);
    if (askers_.empty() && !jobs_.empty()) co_await sleep_until(now() + kKeptWhenIdle);
  }
  co_return Done();
}

Task<Reply<TakenLetters::Found>> TakenLetters::catch_up() {
  const Reply<Snapshot> snapshot = co_await cell_.look();
  if (!snapshot) co_return snapshot.error();
  const Reply<QueueLanes> value = value_in<QueueLanes>(*snapshot);
  if (!value) co_return value.error();
  const auto letters = std::make_shared<LaneValue>(value->lanes[0].jobs);
  const Reply<Done> unparked = co_await unpark_all_jobs(world_, items_, *letters);
  if (!unparked) co_return unparked.error();
  const Found found{letters};
  std::vector<uint64_t> unread;
  std::map<uint64_t, std::string> before = std::exchange(jobs_, {});
  for (const OpenJob& letter : found.letters->open) {
    if (letter.deliveries > 0 && !jobs_.insert(before.extract(letter.seq)).inserted)
      unread.push_back(letter.seq);
  }
  while (!unread.empty()) {
    std::map<uint64_t, ItemRead> reads;
    for (; !unread.empty() && reads.size() < kMostReadsAtOnce; unread.pop_back())
      reads[unread.back()] = read_item(world_, items_, unread.back());
    for (const auto& read : reads) {
      const Reply<std::optional<client::Record>> item = co_await read.second;
      if (!item) co_return item.error();
      const std::optional<client::Record>& letter = *item;
      jobs_[read.first] = letter ? id_of_job(*letter) : "";
    }
  }
  co_return found;
}

}  // namespace metalog::objects

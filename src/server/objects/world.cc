#include "server/objects/world.h"

#include "common/wire/hold.h"
#include "common/wire/workflow.h"

namespace metalog::objects {

bool is_repeat(const Reply<client::Appended>& verdict) {
  if (verdict) return verdict->duplicate;
  return verdict.error().code == ErrorCode::kIdReused ||
         (verdict.error().code == ErrorCode::kTrimmed && !verdict.error().retry);
}

Task<Reply<client::Page>> World::read(const client::Read& read) const {
  using Result = Reply<client::Page>;
  return from_callback<Result>([&](const auto& done) {
    log->read(read,
              [done](const Result& page) { done(page && !page->empty() ? Result(page->owned()) : page); });
  });
}

Task<Reply<client::Appended>> World::append(const client::Batch& batch) const {
  return from_callback<Reply<client::Appended>>([&](const auto& done) { log->append(batch, done); });
}

Task<Reply<std::string>> World::give_up(std::string_view tag, uint64_t before, uint64_t upto) const {
  return from_callback<Reply<std::string>>([&](const auto& done) {
    log->release({tag, before, upto}, done);
  });
}

// The log looks at the ID before the condition, which can't hold.
Task<Reply<client::Appended>> World::probe_id(std::string_view tag, std::string_view id) const {
  const client::Batch::Entry entry{.id = id};
  return append({.tag = tag, .entries = {&entry, 1}, .if_last = uint64_t{INT64_MAX}});
}

// A list that begins at the tag's own key asks only its shard.
Task<Reply<bool>> World::is_held(std::string tag) const {
  const std::shared_ptr<Log> engines = as_engine().log;
  const Task<Reply<std::string>> asking =
      from_callback<Reply<std::string>>([&](const auto& done) { engines->partitions(done); });
  const Reply<std::string> told = co_await asking;
  if (!told) co_return told.error();
  const wire::Partitions partitions = decode<wire::Partitions>(*told).value();
  const std::string cursor = wire::HeldPlace{partitions.home_of(tag), partitions.hasher(tag)}.cursor();
  const Task<Reply<client::HeldPage>> listing = from_callback<Reply<client::HeldPage>>(
      [&](const auto& done) { engines->held({.prefix = tag, .cursor = cursor}, done); });
  const Reply<client::HeldPage> page = co_await listing;
  if (!page) co_return page.error();
  co_return std::ranges::count(page->tags, tag, &client::HeldTag::tag) > 0;
}

}  // namespace metalog::objects

#include "server/objects/world.h"

namespace metalog::objects {

Task<Reply<client::Page>> World::read(const client::Read& read) const {
  using Result = Reply<client::Page>;
  return from_callback<Result>([&](const auto& done) {
    log->read(read, [done](const Result& page) { done(page ? Result(page->owned()) : page); });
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

}  // namespace metalog::objects

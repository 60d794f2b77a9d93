#include "server/workflows/partition.h"

namespace metalog::dispatcher {

Partition::Partition(Context& context, Census& census, Listener& listener, ShardId shard,
                     std::string note_tag)
    : context_(context),
      census_(census),
      listener_(listener),
      shard_(shard),
      reader_(context.log, std::move(note_tag)) {
  hold();
}

void Partition::retry(const client::Error& error, void (Partition::*step)()) {
  context_.note_error(error);
  context_.after(Context::kPause, lifetime_.guard([this, step] { (this->*step)(); }));
}

void Partition::hold() {
  context_.log.append_one({.tag = note_tag(), .id = context_.fresh_id("hold/"), .hold = client::Hold::kHold},
                          lifetime_.guard([this](const Reply<client::Appended>& held) {
                            held ? load() : retry(held.error(), &Partition::hold);
                          }));
}

void Partition::load() {
  reader_.load(lifetime_.guard([this](const Reply<bool>& loaded) {
    if (!loaded) return retry(loaded.error(), &Partition::load);
    reader_.is_whole() ? begin() : take_census();
  }));
}

void Partition::take_census() {
  const auto adopt = [this](Bytes id, uint64_t started) {
    table().at(table().add(id)).started = static_cast<uint32_t>(started);
  };
  save_at_ = context_.now();
  census_.ask(shard_, {lifetime_.guard(adopt), lifetime_.guard([this] { begin(); })});
}

void Partition::begin() {
  ready_ = true;
  table().for_each([&](Table::Handle handle) { listener_.on_change(*this, handle); });
  follow();
}

void Partition::follow() {
  ++reads_;
  const auto on_change = [this](Table::Handle handle, uint64_t time_ms) {
    context_.raise_log_time(time_ms);
    listener_.on_change(*this, handle);
  };
  reader_.follow(on_change, [this](const Reply<bool>& caught_up) { on_page(caught_up); });
}

void Partition::on_page(const Reply<bool>& caught_up) {
  if (!caught_up && caught_up.error().code == ErrorCode::kTrimmed) return listener_.on_left_behind(*this);
  if (!caught_up) return retry(caught_up.error(), &Partition::follow);
  for (; *caught_up && !waiting_.empty() && waiting_.front().reads_before < reads_; waiting_.pop_front())
    waiting_.front().action();
  save_if_due();
  follow();
}

void Partition::save_if_due() {
  const size_t unsaved_bytes = reader_.read_bytes() - saved_bytes_;
  const Time now = context_.now();
  if (saver_ || now < rest_until_) return;
  if (unsaved_bytes > 0) save_at_ = std::min(save_at_, now + context_.options.save_within);
  if (now < save_at_ && unsaved_bytes < std::max(table().used_bytes(), context_.options.least_unsaved_bytes))
    return;
  saver_.emplace(context_, table(), note_tag(), reader_.position(),
                 [this, read_bytes = reader_.read_bytes()](bool saved) {
                   if (saved) {
                     saved_bytes_ = read_bytes;
                     save_at_ = kNever;
                   } else {
                     rest_until_ = context_.now() + context_.random.between(1s, 2s);
                   }
                   saver_.reset();
                 });
}

}  // namespace metalog::dispatcher

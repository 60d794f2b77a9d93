#include "metalog/types.h"

#include <array>
#include <charconv>

#include "common/base/text.h"
#include "common/wire/client.h"

namespace metalog::client {

// The two enums are converted by value.
static_assert(static_cast<int>(ErrorCode::kEnded) == static_cast<int>(wire::ErrorCode::kEnded));

std::string_view name_of(ErrorCode code) {
  static constexpr std::array<std::string_view, 13> kNames = {
      "invalid",   "too_large",  "conflict",    "id_reused", "trimmed",  "beyond_tail", "unauthenticated",
      "forbidden", "overloaded", "unavailable", "disk_full", "restored", "ended"};
  const size_t index = static_cast<size_t>(code) - 1;
  return index < kNames.size() ? kNames[index] : "unknown";
}

std::string_view name_of(Outcome outcome) {
  return outcome == Outcome::kNotApplied ? "not_applied" : "unknown";
}

std::string describe(const Error& error) {
  return text(name_of(error.code), ": ", error.message, error.outcome == Outcome::kUnknown ? kDoubt : "");
}

std::optional<Share> Share::parse(std::string_view text) {
  const auto take = [](std::string_view digits, uint32_t& number) {
    const auto [end, error] = std::from_chars(digits.begin(), digits.end(), number);
    return error == std::errc() && end == digits.end();
  };
  const size_t slash = text.find('/');
  Share share;
  if (slash == std::string_view::npos || !take(text.substr(0, slash), share.index) ||
      !take(text.substr(slash + 1), share.count)) {
    return std::nullopt;
  }
  return share;
}

std::vector<std::string_view> Record::also() const {
  std::vector<std::string_view> tags;
  RecordView{.also = packed_also}.for_each_also([&](Bytes other) { tags.push_back(other); });
  return tags;
}

Page::Iterator& Page::Iterator::operator++() {
  Item item;
  ended_ = !take_item(rest_, item);
  record_.seq = item.seq.value;
  record_.time_ms = item.time_ms;
  record_.batch_continues = item.batch_continues;
  record_.tag = item.record.tag;
  record_.id = item.record.id;
  record_.data = item.record.data;
  record_.packed_also = item.record.also;
  return *this;
}

[[gnu::flatten]] Page::Iterator Page::begin() const {
  Iterator iterator;
  iterator.rest_ = items_;
  iterator.record_.storage = storage_;
  ++iterator;
  return iterator;
}

std::optional<Record> Page::first() const { return empty() ? std::nullopt : std::optional(*begin()); }

Page Page::owned() const {
  Page copy = *this;
  if (!storage_) {
    copy.storage_ = std::make_shared<const std::string>(items_);
    copy.items_ = *copy.storage_;
  }
  return copy;
}

}  // namespace metalog::client

#include "metalog/cursor.h"

#include <algorithm>

namespace metalog::client {
namespace {

constexpr Milliseconds kFollowWait{30'000};
// A waiting scan passes over other records inside its engine, and a trim may take those. Only an answer tells
// the follower how far it has got, which it needs when that engine goes.
constexpr Milliseconds kScanWait{1'000};

}  // namespace

Cursor::Cursor(const Read& range, uint64_t max_records, bool follows)
    : tag_(range.tag),
      id_(range.id),
      prefix_(range.prefix),
      range_(range),
      records_left_(max_records),
      follows_(follows) {
  range_.limit = std::max(range_.limit, uint32_t{1});
}

Cursor Cursor::snapshot(const Read& range, uint64_t max_records) { return {range, max_records, false}; }

Cursor Cursor::follow(const Read& range, uint64_t max_records) {
  Cursor cursor(range, max_records, true);
  cursor.range_.backward = false;
  if (range.wait <= Milliseconds::zero())
    cursor.range_.wait = range.prefix.empty() && range.share.count == 1 ? kFollowWait : kScanWait;
  return cursor;
}

Read Cursor::read() const {
  Read read = range_;
  read.tag = tag_;
  read.id = id_;
  read.prefix = prefix_;
  read.follows = follows_ && started_;
  read.paged = !read.timeout;
  read.limit = static_cast<uint32_t>(std::min<uint64_t>(read.limit, records_left_));
  // A follower's first read doesn't wait, so that a cluster that can't be reached is reported promptly.
  if (read.upto || (follows_ && !started_)) read.wait = {};
  return read;
}

void Cursor::advance(const Page& page) {
  started_ = true;
  records_left_ -= std::min<uint64_t>(page.size(), records_left_);
  if (range_.backward) {
    range_.upto = page.next;
  } else {
    range_.after = page.next;
    if (!follows_) range_.upto = page.upto;
  }
  const bool range_ended = range_.upto && (!page.more || range_.after >= *range_.upto);
  done_ = records_left_ == 0 || range_ended;
}

}  // namespace metalog::client

#include "checker/recording/mixed_calls.h"

#include <array>

#include "common/base/hash.h"
#include "common/base/text.h"

namespace metalog::recording {
namespace {

constexpr size_t kRecentAppends = 50'000;
constexpr size_t kHeldAppends = 5000;
constexpr uint64_t kHotTags = 6;
constexpr uint64_t kRareTags = 20'000;
constexpr uint64_t kStepsOfAJob = 12;
// Jobs come and go with the tail, so recorders on several machines contend for the same ones.
constexpr uint64_t kRecordsForEachJob = 16;

// Small numbers are the likeliest, and every power of two below 2^bits is as likely as the next.
uint64_t skewed(Random& random, uint64_t bits) { return random.below(uint64_t{2} << random.below(bits)); }

std::string draw_data(Random& content) {
  const uint64_t size = content.chance(0.0002) ? content.below(kMaxDataBytes / 4) : skewed(content, 10);
  std::string data(size, '\0');
  for (char& byte : data) byte = static_cast<char>(content.next());
  return data;
}

}  // namespace

MixedCalls::MixedCalls(Channels& channels, uint64_t seed)
    : channels_(channels), random_(seed), id_prefix_(text(seed, ".")), last_seen_(1 << 16) {}

void MixedCalls::start_one() {
  const uint64_t draw = random_.below(100);
  if (draw < 33) return append_new();
  if (draw < 40) return append_again();
  if (draw < 43) return race_on_last();
  if (draw < 65) return read(client::Read::latest(draw_tag()));
  if (draw < 68) return read(client::Read::latest());
  if (draw < 71) return read(client::Read::tail());
  if (draw < 73) return read(client::Read::by_seq(draw_position()));
  if (draw < 78) return read_by_id();
  if (draw < 79) return use_held_tag();
  read_range();
}

void MixedCalls::erase_one() {
  if (recent_appends_.empty()) return;
  const std::string& tag =
      held_.empty() || random_.chance(0.7) ? draw_recent().tag : held_[random_.below(held_.size())].tag;
  channels_.any(random_).erase({tag, tail_});
}

std::string MixedCalls::draw_tag() {
  const uint64_t draw = random_.below(100);
  if (draw < 25) return text("hot/", random_.below(kHotTags));
  if (draw < 35) return text("rare/", random_.below(kRareTags));
  const uint64_t job =
      draw < 95 ? tail_ / kRecordsForEachJob + random_.below(32) : draw_position() / kRecordsForEachJob;
  return text("job/", job);
}

// Near the tail, near the trim point, or anywhere before the tail.
uint64_t MixedCalls::draw_position() {
  const uint64_t draw = random_.below(10);
  const uint64_t anchor = draw < 2 ? trimmed_before_ + 200 : tail_ + 3;
  return anchor - std::min(anchor, skewed(random_, draw < 7 ? 10 : 19));
}

uint64_t& MixedCalls::last_seen(std::string_view tag) { return last_seen_[hash64(tag) % last_seen_.size()]; }

AppendCall::Entry MixedCalls::draw_entry(const std::string& tag, const std::string& id) {
  // The same for everyone who draws this tag and ID, so that they are twins.
  Random content(hash64(id, hash64(tag)));
  AppendCall::Entry entry{.id = id, .data = draw_data(content)};
  if (!content.chance(0.25)) return entry;
  // A step's tags are fixed as well, and other appends name whichever are busy now.
  const bool is_step = id.starts_with("step");
  for (uint64_t left = content.chance(0.02) ? kMaxAlsoTags : 1 + content.below(3); left > 0; --left) {
    std::string other = is_step ? text("hot/", content.below(kHotTags)) : draw_tag();
    if (other != tag && std::ranges::count(entry.also, other) == 0) entry.also.push_back(std::move(other));
  }
  return entry;
}

AppendCall MixedCalls::draw_append() {
  AppendCall call{.tag = draw_tag()};
  const bool is_step = call.tag.starts_with("job") && random_.chance(0.6);
  const uint64_t first_step = random_.below(kStepsOfAJob);
  for (uint64_t n = 0, count = random_.chance(0.1) ? 2 + skewed(random_, 3) : 1; n < count; ++n) {
    call.entries.push_back(
        draw_entry(call.tag, is_step ? text("step", first_step + n) : text(id_prefix_, next_id_++)));
  }
  if (random_.chance(0.3)) call.if_last = random_.chance(0.2) ? 0 : last_seen(call.tag);
  // A busy tag would have too many changes for the checker to weigh against each other.
  if (!call.tag.starts_with("hot") && random_.chance(0.1)) {
    call.hold = static_cast<client::Hold>(1 + random_.below(3));
    if (call.hold != client::Hold::kRelease) held_.push_back(call);
  }
  return call;
}

const AppendCall& MixedCalls::draw_recent() {
  return recent_appends_[recent_appends_.size() - 1 - skewed(random_, 16) % recent_appends_.size()];
}

void MixedCalls::append_new() {
  if (recent_appends_.size() == kRecentAppends) recent_appends_.pop_front();
  const AppendCall& call = recent_appends_.emplace_back(draw_append());
  append(call);
  if (random_.chance(0.15)) append(call);
}

void MixedCalls::append_again() {
  if (recent_appends_.empty()) return;
  AppendCall call = draw_recent();
  if (random_.chance(0.2)) call.entries.back().data += "changed";
  std::ranges::reverse(call.entries.front().also);
  append(call);
}

// Rivals append on the condition that what was just read is still the last record. Some also name the other's
// tag, so that conditions wait on one another.
void MixedCalls::race_on_last() {
  const std::array<std::string, 2> tags{draw_tag(), draw_tag()};
  channels_.any(random_).read(client::Read::latest(tags[0]), [this, tags](const auto& reply) {
    if (!reply) return;
    last_seen(tags[0]) = reply->empty() ? 0 : reply->first()->seq;
    for (size_t rival = 0; rival < 3; ++rival) {
      const std::string& tag = tags[rival % 2];
      AppendCall call{
          .tag = tag, .entries = {{.id = text(id_prefix_, next_id_++)}}, .if_last = last_seen(tag)};
      if (tags[0] != tags[1] && random_.chance(0.5)) call.entries[0].also = {tags[(rival + 1) % 2]};
      append(call);
    }
  });
}

void MixedCalls::append(const AppendCall& call) {
  const AppendCall::Entry& last = call.entries.back();
  const bool read_back = random_.chance(0.2);
  const auto done = [this, read_back, count = call.entries.size(), tag = call.tag,
                     probe = last.also.empty() ? call.tag : last.also.back()](const auto& reply) {
    if (!reply) {
      if (reply.error().code == client::ErrorCode::kConflict) last_seen(tag) = reply.error().seq;
      return;
    }
    const uint64_t seq = reply->seq + count - 1;
    tail_ = std::max(tail_, seq);
    last_seen(tag) = std::max(last_seen(tag), seq);
    // A stale read is likeliest at once, on another engine and another shard.
    if (read_back) read(client::Read::latest(probe));
  };
  call.send(channels_.any(random_), done);
}

// Comes back to an append that held its tag, which the trims may have passed long ago.
void MixedCalls::use_held_tag() {
  if (held_.empty()) return;
  std::swap(held_[random_.below(held_.size())], held_.back());
  const AppendCall& call = held_.back();
  const uint64_t draw = random_.below(4);
  if (draw == 0) append(call);
  read(draw == 1 ? client::Read::by_id(call.tag, call.entries[0].id) : client::Read{.tag = call.tag});
  while (held_.size() > kHeldAppends || (draw == 2 && held_.size() % 2 == 1)) {
    const std::optional<uint64_t> before =
        random_.chance(0.3) ? std::optional(draw_position()) : std::nullopt;
    channels_.any(random_).release({held_.back().tag, before, tail_}, [](const auto& /*reply*/) {});
    held_.pop_back();
  }
}

void MixedCalls::read_range() {
  const std::string tag = random_.chance(0.9) ? draw_tag() : "";
  client::Read range{
      .tag = tag, .limit = 1 + static_cast<uint32_t>(skewed(random_, 4)), .backward = random_.chance(0.3)};
  if (random_.chance(0.6)) range.after = draw_position();
  if (random_.chance(0.3)) {
    range.upto = std::max(range.after, draw_position());
  } else if (!range.backward && random_.chance(0.2)) {
    range.after = last_seen(tag);
    range.wait = client::Milliseconds(1 + skewed(random_, 8));
  }
  if (tag.empty() && random_.chance(0.5)) {
    range.prefix = std::array{"", "hot/", "job/1"}[random_.below(3)];
    range.share.count = 1 + static_cast<uint32_t>(random_.below(3));
    range.share.index = static_cast<uint32_t>(random_.below(range.share.count));
    range.batches = random_.chance(0.5) && (marks_backward_ || !range.backward);
  }
  read(range);
}

void MixedCalls::read_by_id() {
  if (recent_appends_.empty()) return;
  const AppendCall& call = draw_recent();
  read(client::Read::by_id(call.tag, call.entries.back().id));
}

void MixedCalls::read(const client::Read& read) {
  uint64_t* last = read.backward && !read.upto && !read.is_scan() ? &last_seen(read.tag) : nullptr;
  channels_.any(random_).read(read, [this, last](const client::Reply<client::Page>& reply) {
    if (!reply) {
      if (reply.error().code == client::ErrorCode::kTrimmed) saw_trim(reply.error().seq);
      return;
    }
    tail_ = std::max(tail_, reply->upto);
    if (last != nullptr && !reply->empty()) *last = reply->first()->seq;
  });
}

}  // namespace metalog::recording

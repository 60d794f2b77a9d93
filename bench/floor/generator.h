// The load, and the checks of its answers.
#pragma once

#include <xxhash.h>

#include <algorithm>
#include <atomic>
#include <charconv>
#include <cmath>
#include <cstdio>
#include <deque>
#include <utility>
#include <vector>

#include "board.h"
#include "link.h"
#include "messages.h"
#include "wires.h"

namespace yardstick {

inline constexpr size_t kDataBytes = 256, kDepots = 1000;
inline constexpr u64 kOldest =
    7'500'000;  // In records. The rings hold little more, which matters above 3.5M steps/s.
inline constexpr Nanos kSecond = 1'000'000'000, kWindow = 10 * kSecond;

struct Name {
  Name() = default;
  Name(Bytes prefix, u64 number) {
    size = std::to_chars(text + prefix.copy(text, prefix.size()), std::end(text), number, 16).ptr - text;
  }
  Bytes view() const { return {text, size}; }
  char text[31];
  u8 size = 0;
};

// A record's data follows from its tag and ID, so any reader can check it.
inline void make_data(u64* words, u64 tag_hash, Bytes id) {
  const u64 seed = XXH3_64bits_withSeed(id.data(), id.size(), tag_hash);
  for (size_t i = 0; i < kDataBytes / 8; ++i) words[i] = mix(seed + i);
}

struct Results {
  struct Window {
    Histogram appends, reads;
    u64 shed = 0;  // Arrivals that found every shipment busy.
  };
  std::vector<Window> windows{size_t((opt.seconds * kSecond + kWindow - 1) / kWindow)};
  u64 steps = 0, records_read = 0, wrong = 0, unfinished = 0;
  u64 appended = 0, digest = 0;  // Of the new records' numbers, which must be 1, 2, 3 with no gap or repeat.
};

inline std::atomic<u64> depot_newest[kDepots];  // What any of the generator's threads has seen.

// One thread of `metalog bench`'s main job, with the same checks. It has a connection to every engine.
class Generator {
 public:
  explicit Generator(int self) : state_(mix(opt.seed << 8 | self)) {
    for (int e = 0; e < opt.engines; ++e) engines_.emplace_back(near_end(kClientEngine, self, e));
    for (long i = 0; i < 10 * opt.functions / opt.threads; ++i) resting_.push_back(give_birth());
    double sum = 0;
    for (size_t rank = 1; rank <= kDepots; ++rank) zipf_.push_back(sum += std::pow(rank, -0.99));
  }

  Results run(Nanos start) {
    Pacer pacer(opt.pace_us);
    pacer.watch(engines_);
    sleep_until(now_ = start);
    begin_ = board->begin, end_ = board->end;
    for (long i = 0; i < opt.functions / opt.threads && opt.rate == 0; ++i) begin_step(hire(), start);
    double arrival = 0;  // Since the start.
    while (now_ < end_ || (idle_.size() < functions_.size() && now_ < end_ + 10 * kSecond)) {
      pacer.await_turn(opt.rate ? 50'000 : 1'000'000);
      now_ = read_clock();
      while (opt.rate && start + arrival < std::min(now_, end_)) {
        const Nanos due = start + Nanos(arrival);
        if (!resting_.empty())
          begin_step(hire(), due);
        else if (due >= begin_)
          ++results_.windows[(due - begin_) / kWindow].shed;
        arrival -= std::log(fraction()) * kSecond * opt.threads / opt.rate;
      }
      for (Link& engine : engines_) {
        take_replies(engine);
        engine.flush();
      }
      for (Link& engine : engines_) engine.flush();
    }
    results_.unfinished = functions_.size() - idle_.size();
    return results_;
  }

 private:
  struct Prefix {  // Some first records of a shipment, and a digest of their sequence numbers.
    bool operator==(const Prefix&) const = default;
    Prefix with(u64 seq) const { return {count + 1, u32(mix(seq + (u64{digest} << 32)))}; }
    u32 count = 0, digest = 0;
  };
  struct alignas(64) Shipment {
    u64 id;
    u32 length;
    Nanos born = 0;
    Prefix written{}, seen{};
    u64 tail_at_birth = 0, last_seq = 0, cursor = 0;
  };
  enum Doing : u8 { kReadLatest, kReadNews, kReadDepot, kAppendOwn, kResend, kAppendStale, kAppendDepot };
  struct Function {
    Shipment shipment;
    Name tag;
    u64 tag_hash, previous_seq;
    u64 floor, depot_floor;  // What had been seen when the call began.
    Nanos began;
    u32 call;
    u16 depot;
    u8 engine, reads_left;
    bool replays, conditional;
    Doing doing;
  };

  u64 random() { return mix(state_ += 0x9e3779b97f4a7c15); }
  double fraction() { return ((random() >> 11) + 1) * 0x1p-53; }
  bool chance(double share) { return fraction() < share; }
  u16 draw_depot() { return std::ranges::lower_bound(zipf_, fraction() * zipf_.back()) - zipf_.begin(); }
  static Name depot_name(u16 depot) { return {"bench/depot/0123456789/", depot}; }
  Shipment give_birth() {
    const double normal = std::sqrt(-2 * std::log(fraction())) * std::cos(2 * M_PI * fraction());
    return {random(), u32(std::max(1.0, std::round(20 * std::exp(normal - 0.5))))};
  }
  Function& hire() {
    if (idle_.empty()) {
      idle_.push_back(functions_.size());
      functions_.emplace_back().call = idle_.back();
    }
    Function& function = functions_[idle_.back()];
    idle_.pop_back();
    return function;
  }

  void begin_step(Function& f, Nanos due) {
    // Shipments are drawn a few steps ahead, and prefetched.
    u32& draw = draws_[++drawn_ % std::size(draws_)];
    Shipment& drawn = resting_[draw < resting_.size() ? draw : scale(random(), resting_.size())];
    f.shipment = std::exchange(drawn, resting_.back());
    prefetch(&resting_[draw = scale(random(), resting_.size())], 1, true);
    resting_.pop_back();
    const bool old =
        due - f.shipment.born > opt.retire_ms * 1'000'000 || newest_ - f.shipment.tail_at_birth > kOldest;
    if (f.shipment.written.count > 0 && old) f.shipment = give_birth();
    if (f.shipment.written.count == 0) f.shipment.born = due, f.shipment.tail_at_birth = newest_;
    f.tag = Name("bench/shipment/", f.shipment.id);
    f.tag_hash = XXH3_64bits(f.tag.text, f.tag.size);
    f.engine = scale(random(), opt.engines);
    f.reads_left = chance(0.5) ? 2 : 3;
    f.replays = chance(0.05);
    go_on(f, due);
  }
  void go_on(Function& f, Nanos began) {
    Shipment& shipment = f.shipment;
    f.began = began;
    if (f.reads_left == 0) {
      f.previous_seq = shipment.last_seq;
      f.conditional = chance(0.2);
      return append(f, kAppendOwn, f.tag, Name("step-", shipment.written.count));
    }
    --f.reads_left;
    if (chance(0.1)) {
      f.depot_floor = depot_newest[f.depot = draw_depot()];
      return send(f, kReadDepot, kLatest, 0, depot_name(f.depot).view());
    }
    const bool replays = std::exchange(f.replays, false);
    if (replays) shipment.seen = {}, shipment.cursor = 0;
    if (replays || chance(0.5)) return send(f, kReadNews, kAfter, shipment.cursor, f.tag.view());
    send(f, kReadLatest, kLatest, 0, f.tag.view());
  }
  void append(Function& f, Doing doing, const Name& tag, const Name& id) {
    u64 data[kDataBytes / 8];
    make_data(data, XXH3_64bits(tag.text, tag.size), id.view());
    send(f, doing, f.conditional ? kAppendIf : kAppend, f.conditional ? f.previous_seq : 0, tag.view(),
         id.view(), {reinterpret_cast<char*>(data), kDataBytes});
  }
  void send(Function& f, Doing doing, Kind kind, u64 seq, Bytes tag, Bytes id = "", Bytes data = "") {
    f.doing = doing;
    f.floor = newest_;
    Buffer& out = engines_[f.engine].out;
    const u32 size = sizeof(Request) + tag.size() + id.size() + data.size();
    out.put(Request{size, f.call, seq, kind, u8(tag.size()), u8(id.size())});
    out.append(tag);
    if (kind >= kAppend) out.append(id), out.append(data);
  }

  void take_replies(Link& link) {
    link.receive();
    size_t ahead = 0;  // Functions are prefetched this many bytes ahead.
    for (u32 count = 0; const Reply* reply = link.peek<Reply>(); link.in.drop(reply->size)) {
      for (const Reply* later; ahead < 4096 && (later = link.peek<Reply>(ahead)); ahead += later->size) {
        prefetch(&functions_[later->call], sizeof(Function), true);
      }
      ahead -= reply->size;
      if (count++ % 16 == 0) now_ = read_clock();
      Function& f = functions_[reply->call];
      const bool reads = f.doing < kAppendOwn;
      if (f.doing <= kAppendOwn && f.began >= begin_ && f.began < end_) {
        Results::Window& window = results_.windows[(f.began - begin_) / kWindow];
        (reads ? window.reads : window.appends).add(now_ - f.began);
      }
      if (const char* flaw = reads ? check_page(f, *reply) : check_append(f, *reply)) {
        if (++results_.wrong < 4) fprintf(stderr, "wrong: %s (status %d)\n", flaw, reply->status);
        f.shipment.length = 0;
        release(f);
        continue;
      }
      newest_ = std::max(newest_, u64{reply->seq});
      reads ? go_on(f, now_) : after_append(f, reply->seq);
    }
  }

  const char* check_page(Function& f, const Reply& page) {
    if (page.status != kOk) return "a read failed";
    if (page.seq < f.floor) return "the snapshot is older than an earlier answer";
    Shipment& shipment = f.shipment;
    const Name tag = f.doing == kReadDepot ? depot_name(f.depot) : f.tag;
    const u64 tag_hash = f.doing == kReadDepot ? XXH3_64bits(tag.text, tag.size) : f.tag_hash;
    u64 count = 0, seq = 0;
    const char* at = reinterpret_cast<const char*>(&page + 1);
    for (const char* end = at + page.size - sizeof page; at < end; ++count) {
      seq = reinterpret_cast<const Item*>(at)->seq;
      const auto& record = *reinterpret_cast<const Record*>(at + sizeof(Item));
      at = record.bytes().end();
      u64 data[kDataBytes / 8];
      make_data(data, tag_hash, record.id());
      if (record.tag() != tag.view()) return "a record has another tag";
      if (record.data() != Bytes(reinterpret_cast<char*>(data), kDataBytes))
        return "a record has the wrong data";
      if (seq > page.seq) return "a record lies beyond the snapshot";
      if (f.doing == kReadDepot) continue;
      const u32 place = f.doing == kReadNews ? shipment.seen.count : shipment.written.count - 1;
      if (record.id() != Name("step-", place).view()) return "a record is missing, repeated or out of place";
      if (f.doing == kReadNews) shipment.seen = shipment.seen.with(seq);
    }
    if (now_ >= begin_ && now_ < end_) results_.records_read += count;
    if (f.doing == kReadNews) {
      shipment.cursor = page.seq;
      return shipment.seen == shipment.written ? nullptr : "the records aren't the acknowledged ones";
    }
    if (count > 1) return "latest gave several records";
    if (f.doing == kReadLatest)
      return seq == shipment.last_seq ? nullptr : "latest isn't the last acknowledged record";
    note_depot(f.depot, seq);
    return seq >= f.depot_floor ? nullptr
                                : "latest is older than a record that was acknowledged or read before";
  }
  const char* check_append(const Function& f, const Reply& reply) const {
    if (f.doing == kResend || f.doing == kAppendStale) {
      if (reply.status != (f.doing == kResend ? kDuplicate : kConflict))
        return "a repeat or stale condition passed";
      return reply.seq == f.shipment.last_seq ? nullptr
                                              : "a duplicate or conflict didn't name the last record";
    }
    if (reply.status != kOk) return "an append failed";
    return reply.seq > f.floor ? nullptr : "an append is numbered below an earlier answer";
  }
  static void note_depot(u16 depot, u64 seq) {
    for (u64 known = depot_newest[depot];
         known < seq && !depot_newest[depot].compare_exchange_weak(known, seq);) {
    }
  }

  // What follows the step's own append loads the servers, but counts in neither rate nor latency.
  void after_append(Function& f, u64 seq) {
    if (f.doing == kAppendOwn || f.doing == kAppendDepot) ++results_.appended, results_.digest += mix(seq);
    if (f.doing == kAppendDepot) note_depot(f.depot, seq);
    if (f.doing != kAppendOwn) return release(f);
    f.shipment.written = f.shipment.written.with(f.shipment.last_seq = seq);
    results_.steps += now_ >= begin_ && now_ < end_;
    const double draw = fraction();
    if (draw >= 0.031) return release(f);
    f.engine = (f.engine + 1) % opt.engines;
    if (draw < 0.01) return append(f, kResend, f.tag, Name("step-", f.shipment.written.count - 1));
    f.conditional = draw < 0.011;
    if (f.conditional) return append(f, kAppendStale, f.tag, Name("stale-", 0));
    append(f, kAppendDepot, depot_name(f.depot = draw_depot()), Name("", random()));
  }
  void release(Function& f) {
    resting_.push_back(f.shipment.written.count < f.shipment.length ? f.shipment : give_birth());
    opt.rate == 0 && now_ < end_ ? begin_step(f, now_) : idle_.push_back(f.call);
  }

  u64 state_, newest_ = 0;
  Nanos now_ = 0, begin_ = 0, end_ = 0;
  std::deque<Link> engines_;
  std::vector<Function> functions_;
  std::vector<u32> idle_;
  std::vector<Shipment> resting_;
  std::vector<double> zipf_;
  u32 draws_[8] = {0, 1, 2, 3, 4, 5, 6, 7}, drawn_ = 0;
  Results results_;
};

}  // namespace yardstick

// A storage node: it rules on appends, answers fetches and replicates.
#pragma once

#include <algorithm>
#include <array>
#include <deque>
#include <memory>
#include <span>
#include <string>
#include <thread>
#include <utility>
#include <vector>

#include "index.h"
#include "log.h"

namespace yardstick {

// The primary of one stream, and a follower of two.
class StorageLoop {
 public:
  StorageLoop(Stream& own, std::array<Stream*, 2> followed)
      : stream_(own), index_(own), followed_(followed), leader_(near_end(kLoopLeader, own.id, 0)) {
    for (int e = 0; e < opt.engines; ++e) engines_.emplace_back(far_end(kEnginePrimary, e, own.id));
    for (int i = 0; i < 2 && opt.followers_index; ++i)
      followed_indexes_[i] = std::make_unique<Index>(*followed[i]);
  }

  void run() {
    Pacer pacer(opt.pace_us);
    pacer.watch(leader_);
    pacer.watch(engines_);
    for (Stream* stream : {&stream_, followed_[0], followed_[1]}) stream->join(pacer);
    for (;;) {
      pacer.await_turn();
      leader_.receive();
      for (; Frame* frame = leader_.peek<Frame>(); leader_.in.drop(frame->size))
        cuts_.add(frame->items<Cut>()[0]);
      index_.apply(cuts_);
      for (Link& engine : engines_) serve(engine);
      stream_.seal(run_);
      stream_.replicate();
      for (int i = 0; i < 2; ++i) follow(*followed_[i], followed_indexes_[i].get());
      index_.sweep(opt.runs ? &run_ : nullptr);
    }
  }

 private:
  void serve(Link& engine) {
    engine.receive();
    for (; Frame* frame = engine.peek<Frame>(); engine.in.drop(frame->size)) {
      if (frame->mark > cuts_.newest().tail || (frame->kind == kAppends && stream_.lags())) break;
      const size_t start = engine.out.size();
      engine.out.extend(sizeof(Frame));
      frame->kind == kAppends ? judge(*frame, engine.out) : answer(frame->items<Fetch>(), engine.out);
      engine.out.at<Frame>(start) = {u32(engine.out.size() - start),
                                     frame->kind == kAppends ? kVerdicts : kPages, frame->count,
                                     stream_.length, cuts_.last()};
    }
    engine.flush();
  }

  // Each pass over the frame prefetches what the next one needs.
  void judge(Frame& frame, Buffer& out) {
    const std::span intents = frame.items<Intent>();
    stream_.reserve(frame.size);
    for (const Intent& intent : intents) index_.prefetch_slots(intent.key, intent.id_hash);
    for (const Intent& intent : opt.prefetch ? intents : intents.first(0)) {
      if (const u32 number = index_.id_slot(intent.id_hash); index_.keeps(number)) prefetch(&index_[number]);
      const u32 newest = index_.find(intent.key).newest;
      if (newest == 0) index_.prefetch_runs(intent.key);
      if (intent.kind == kAppendIf) prefetch(&index_[newest]);
    }
    const char* at = reinterpret_cast<const char*>(intents.data() + intents.size());
    for (const Intent& intent : intents) {
      out.put(judge(intent, *reinterpret_cast<const Record*>(at)));
      at += intent.size;
    }
  }
  Verdict judge(const Intent& intent, const Record& record) {
    const auto about = [&](u32 number, Status status) {
      if (number > index_.ordered()) return Verdict{0, number, status};
      return Verdict{number ? index_[number].seq : 0, 0, status};
    };
    if (const u32 first = index_.find_id(intent.id_hash, record)) {
      return about(first, index_.record(first).data() == record.data() ? kDuplicate : kIdReused);
    }
    Index::Head& head = index_.find(intent.key);
    if (head.newest == 0) index_.ask_runs(intent.key);
    if (intent.kind == kAppendIf) {
      // The frame waited for a tail of `if_last`, so a record that is still unordered will get a higher
      // number.
      const Verdict last = about(index_.keeps(head.newest) ? head.newest : 0, kConflict);
      if (last.number != 0 || last.seq != intent.if_last) return last;
    }
    index_.add(head, intent.key, intent.id_hash, stream_.add(&record, intent.size), intent.size);
    return {0, stream_.length, kOk};
  }

  void answer(std::span<Fetch> all, Buffer& out) {
    constexpr size_t kGroup = 128;  // Its records must fit into the cache.
    for (; !all.empty(); all = all.subspan(std::min(kGroup, all.size()))) {
      const std::span fetches = all.first(std::min(kGroup, all.size()));
      u32 newest[kGroup];
      for (const Fetch& fetch : fetches) prefetch(index_.home(fetch.key), 64);
      for (size_t i = 0; i < fetches.size(); ++i) {
        newest[i] = index_.find(fetches[i].key).newest;
        newest[i] ? prefetch(&index_[newest[i]]) : index_.prefetch_runs(fetches[i].key);
      }
      for (size_t i = 0; i < fetches.size() && opt.prefetch; ++i) {
        if (!index_.keeps(newest[i])) continue;
        walks_.push_back({newest[i], fetches[i].kind == kLatest ? newest[i] - 1 : 0, fetches[i].after});
      }
      index_.warm(walks_, true);
      for (size_t i = 0; i < fetches.size(); ++i) write_page(fetches[i], newest[i], out);
    }
  }
  void write_page(const Fetch& fetch, u32 number, Buffer& out) {
    if (number == 0) index_.ask_runs(fetch.key);
    Reply page{sizeof(Reply), {0}, 0, kOk};
    for (; number > index_.ordered(); number = index_[number].previous) page.unordered = number;
    found_.clear();
    for (; number != 0; number = index_[number].previous) {
      if (!index_.keeps(number)) return out.put(Reply{sizeof(Reply), {0}, 0, kTrimmed});
      if (index_[number].seq <= fetch.after) break;
      found_.push_back(&index_[number]);
      page.size += sizeof(Item) + index_[number].size;
      if (fetch.kind == kLatest) break;
    }
    out.put(page);
    for (size_t i = found_.size(); i-- > 0;) {
      out.put(Item{found_[i]->seq, found_[i]->time_ms});
      out.append(stream_.at_offset(found_[i]->offset), found_[i]->size);
    }
  }

  void follow(Stream& stream, Index* index) {
    if (!index) return stream.follow([](const Chunk&) {});
    stream.follow([&](const Chunk& chunk) {
      const char* begin = reinterpret_cast<const char*>(&chunk + 1);
      decoded_.clear();
      for (const char* at = begin; at < begin + chunk.record_bytes; at += decoded_.back().size) {
        const auto& record = *reinterpret_cast<const Record*>(at);
        const Key key = Key::of(record.tag());
        decoded_.push_back({key, 0, record.id_hash(key), u32(record.bytes().size()), kAppend});
        index->prefetch_slots(key, decoded_.back().id_hash);
      }
      u32 offset = begin - stream.at_offset(0);
      for (const Intent& one : decoded_) {
        index->add(index->find(one.key), one.key, one.id_hash, std::exchange(offset, offset + one.size),
                   one.size);
      }
    });
    index->apply(cuts_);
    index->sweep(nullptr);
  }

  Stream& stream_;
  Index index_;
  std::array<Stream*, 2> followed_;
  std::unique_ptr<Index> followed_indexes_[2];
  Link leader_;
  std::deque<Link> engines_;
  Cuts cuts_;
  Buffer run_;  // What the stream has yet to take of the index's run.
  std::vector<Index::Walk> walks_;
  std::vector<const Index::Posting*> found_;
  std::vector<Intent> decoded_;
};

inline void run_storage_node(int node) {
  const int file = open_written_file("storage-" + std::to_string(node), kNodeBytes);
  const size_t share = kNodeBytes / opt.logs / kBlock * kBlock,
               ring = kNodeBytes / stream_count() / kBlock * kBlock;
  std::deque<Log> logs;
  for (int i = 0; i < opt.logs; ++i) {
    const int name = node * opt.logs + i;
    logs.emplace_back(file, i * share, share, near_end(kLogLeader, name, 0), board->record_logs[name]);
  }
  std::vector<std::thread> threads;
  for (int loop = 0; loop < opt.loops; ++loop) {
    std::array<Stream*, kReplicas> streams;  // By this node's place among their replicas.
    for (int replica = 0; replica < kReplicas; ++replica) {
      const int id = loop * kReplicas + (node + replica) % kReplicas;
      streams[replica] = new Stream(id, replica, ring);
      logs[id * opt.logs / stream_count()].take(*streams[replica]);
    }
    threads.emplace_back([streams] {
      settle_thread("storage");
      StorageLoop storage(*streams[0], {streams[1], streams[2]});
      ++board->ready;
      storage.run();
    });
  }
  for (Log& log : logs) log.start();
  threads[0].join();
}

}  // namespace yardstick

// An engine: it takes clients' requests to the primaries, and their answers back.
#pragma once

#include <xxhash.h>

#include <algorithm>
#include <cstring>
#include <deque>
#include <memory>
#include <vector>

#include "board.h"
#include "cuts.h"
#include "link.h"
#include "wires.h"

namespace yardstick {

// It keeps nothing for a single request. A turn's requests for one stream are a batch, which waits and ends
// as one.
class Engine {
 public:
  explicit Engine(int self) {
    for (int t = 0; t < opt.threads; ++t) clients_.emplace_back(far_end(kClientEngine, t, self));
    for (int s = 0; s < stream_count(); ++s) routes_.emplace_back(near_end(kEnginePrimary, self, s));
    for (int voter : {0, 1}) sequencers_.emplace_back(near_end(kEngineSequencer, self, voter));
  }

  void run() {
    Pacer pacer(opt.pace_us);
    pacer.watch(clients_);
    pacer.watch(sequencers_);
    for (Route& route : routes_) pacer.watch(route.link);
    for (++board->ready;;) {
      pacer.await_turn();
      hear_sequencers();
      bool any = false;
      for (size_t client = 0; client < clients_.size(); ++client) any |= take_requests(client);
      if (any) begin_barrier();
      for (Route& route : routes_) {
        send(route, route.fetches, kFetches, route.fetching);
        send(route, route.appends, kAppends, route.appending);
        route.link.flush();
      }
      for (int s = 0; s < stream_count(); ++s) take_answers(s);
      for (Link& client : clients_) client.flush();
    }
  }

 private:
  struct Caller {
    u32 client, call;
  };
  // It stays until it is answered, since a new primary would be sent the same bytes.
  struct Batch {
    Buffer items, records;
    std::vector<Caller> callers;
    std::vector<Verdict> verdicts;
    u64 round = 0, needs_tail = 0;
    u32 length = 0;  // What must be ordered for the verdicts to stand.
  };
  using Batches = std::deque<std::unique_ptr<Batch>>;
  struct Route {
    explicit Route(int fd) : link(fd) {}
    Link link;
    std::unique_ptr<Batch> fetches, appends;  // This turn's.
    Batches fetching, appending, judged;
  };

  Batch& open(std::unique_ptr<Batch>& batch, u64 round) {
    if (batch) return *batch;
    if (spare_.empty()) spare_.push_back(std::make_unique<Batch>());
    batch = std::move(spare_.back());
    spare_.pop_back();
    batch->items.clear(), batch->records.clear(), batch->callers.clear();
    batch->round = round, batch->needs_tail = 0;
    return *batch;
  }
  void finish(Batches& batches) {
    spare_.push_back(std::move(batches.front()));
    batches.pop_front();
  }
  void send(Route& route, std::unique_ptr<Batch>& batch, FrameKind kind, Batches& waiting) {
    if (!batch) return;
    const u32 size = sizeof(Frame) + batch->items.size() + batch->records.size();
    route.link.out.put(Frame{size, kind, u32(batch->callers.size()), 0, batch->needs_tail});
    for (Buffer* part : {&batch->items, &batch->records}) {
      if (part->size() > 0) route.link.out.append(part->begin(), part->size());
    }
    waiting.push_back(std::move(batch));
  }

  // A round asks the leader and one follower, and serves every request that came before it.
  void begin_barrier() {
    ++round_;
    if (!opt.barriers)
      barrier_of_[(answered_[0] = answered_[1] = round_) % barrier_of_.size()] = cuts_.last();
    for (int i = 0; i < 2 && opt.barriers; ++i) {
      sequencers_[i].out.put(Frame{sizeof(Frame), kBarrier, 0, 0, round_});
      sequencers_[i].flush();
    }
  }
  bool has_barrier(const Batch& batch) const { return batch.round <= std::min(answered_[0], answered_[1]); }
  void hear_sequencers() {
    for (int i = 0; i < 2; ++i) {
      Link& link = sequencers_[i];
      for (link.receive(); Frame* frame = link.peek<Frame>(); link.in.drop(frame->size)) {
        if (frame->kind == kCut) cuts_.add(frame->items<Cut>()[0]);
        if (frame->kind == kBarrier) answered_[i] = frame->mark;
        if (frame->kind == kBarrier && i == 0) barrier_of_[frame->mark % barrier_of_.size()] = frame->length;
      }
    }
  }

  bool take_requests(u32 client) {
    Link& link = clients_[client];
    bool any = false;
    for (link.receive(); const Request* request = link.peek<Request>();
         link.in.drop(request->size), any = true) {
      const char* body = reinterpret_cast<const char*>(request + 1);
      const size_t names = request->tag_size + request->id_size;
      u8 bits = 0;
      require(request->tag_size > 0 && request->size >= sizeof(Request) + names, "a request is malformed");
      for (size_t i = 0; i < names; ++i)
        bits |= body[i];  // ASCII is UTF-8. Anything else would need a closer look.
      require(bits < 128 && request->size < kMiB, "a request breaks a limit");
      // Another engine was ahead of this one. A product would take a barrier, and refuse what is still beyond
      // the tail.
      if (request->kind == kAppendIf && request->seq > cuts_.newest().tail) break;
      const Key key = Key::of({body, request->tag_size});
      Route& route = routes_[scale(key.route, routes_.size())];
      Batch& batch = open(request->kind < kAppend ? route.fetches : route.appends, round_ + 1);
      batch.callers.push_back({client, request->call});
      if (request->kind < kAppend) {
        batch.items.put(Fetch{key, request->seq, request->kind});
        continue;
      }
      const size_t body_size = request->size - sizeof(Request), size = sizeof(Record) + body_size;
      auto& record = *reinterpret_cast<Record*>(batch.records.extend(size));
      const u32 checksum = XXH3_64bits(body, body_size) ^ mix(request->tag_size << 8 | request->id_size);
      record = {checksum, u32(body_size - names), request->tag_size, request->id_size};
      memcpy(&record + 1, body, body_size);
      const u32 id_hash = XXH3_64bits_withSeed(body + request->tag_size, request->id_size, key.place);
      batch.items.put(Intent{key, request->seq, id_hash, u32(size), request->kind});
      batch.needs_tail = std::max(batch.needs_tail, request->seq);
    }
    return any;
  }

  void take_answers(int stream) {
    Route& route = routes_[stream];
    for (route.link.receive(); Frame* frame = route.link.peek<Frame>(); route.link.in.drop(frame->size)) {
      if (frame->kind == kPages) {
        // Pages wait for their barrier where they lie, in the socket's buffer.
        if (!has_barrier(*route.fetching[0]) || frame->mark > cuts_.last()) break;
        pass_pages(stream, *frame, *route.fetching[0]);
        finish(route.fetching);
      } else {
        route.judged.push_back(std::move(route.appending[0]));
        route.appending.pop_front();
        route.judged.back()->verdicts.assign(frame->items<Verdict>().begin(), frame->items<Verdict>().end());
        route.judged.back()->length = frame->length;
      }
    }
    // Once all that the primary had is ordered, and a barrier has passed, duplicates and conflicts stand too.
    for (; !route.judged.empty(); finish(route.judged)) {
      const Batch& batch = *route.judged[0];
      if (batch.length > cuts_.newest().length[stream] || !has_barrier(batch)) break;
      const u64 cut = cuts_.within(stream, std::max(batch.length, 1U) - 1) + 1,
                base = cuts_.base(cut, stream);
      for (size_t i = 0; i < batch.callers.size(); ++i) {
        auto [seq, number, status] = batch.verdicts[i];
        if (number > cuts_[cut - 1].length[stream])
          seq = base + number;
        else if (number != 0)
          seq = cuts_.base(cuts_.within(stream, number - 1) + 1, stream) + number;
        clients_[batch.callers[i].client].out.put(Reply{sizeof(Reply), {batch.callers[i].call}, seq, status});
      }
    }
  }

  // The barrier shows that this primary still was one after the reads began. So what any cut had ordered by
  // then lies within the length that it names, and the newest cut within that length is a snapshot that is
  // fresh enough. A page is exact there, unless its tag has unordered records. Then it holds at the barrier
  // if those were still unordered.
  void pass_pages(int stream, Frame& frame, Batch& batch) {
    Route& route = routes_[stream];
    const u64 snapshot = cuts_[cuts_.within(stream, frame.length)].tail;
    const Cut& barrier = cuts_[std::max<u64>(barrier_of_[batch.round % barrier_of_.size()], frame.mark)];
    std::unique_ptr<Batch> again;
    char* at = reinterpret_cast<char*>(&frame + 1);
    for (size_t i = 0; i < batch.callers.size(); ++i) {
      Reply& page = *reinterpret_cast<Reply*>(at);
      at += page.size;
      if (page.unordered != 0 && page.unordered <= barrier.length[stream]) {
        open(again, batch.round).needs_tail = barrier.tail;
        again->callers.push_back(batch.callers[i]);
        again->items.put(batch.items.at<Fetch>(i * sizeof(Fetch)));
        continue;
      }
      page.seq = page.unordered != 0 ? barrier.tail : snapshot;
      page.call = batch.callers[i].call;
      clients_[batch.callers[i].client].out.append(&page, page.size);
    }
    if (!again) return;
    send(route, again, kFetches, route.fetching);
    route.link.flush();
  }

  std::deque<Link> clients_, sequencers_;
  std::deque<Route> routes_;
  std::vector<std::unique_ptr<Batch>> spare_;
  Cuts cuts_;
  u64 round_ = 0, answered_[2] = {};
  std::vector<u32> barrier_of_ = std::vector<u32>(65536);  // By round.
};

}  // namespace yardstick

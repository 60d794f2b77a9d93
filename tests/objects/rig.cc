#include "objects/rig.h"

#include "client/request.h"

namespace metalog::objects {

class ObjectServer::DelayingLog final : public Log {
 public:
  DelayingLog(ObjectServer& server, std::string token) : server_(server), token_(std::move(token)) {}

  void read(const client::Read& read, client::Callback<client::Page> done) override {
    ++server_.reads;
    if (server_.expired_tokens.contains(token_)) return refuse(done, {.code = ErrorCode::kUnauthenticated});
    if (const std::optional<Error> mistake = mistake_in(read)) return refuse(done, *mistake);
    const auto delay = server_.read_delays.find(std::string(read.tag));
    if (delay == server_.read_delays.end()) return server_.log().read(read, done);
    const auto send = [&server = server_, read, done, tag = delay->first, id = std::string(read.id)] {
      client::Read copy = read;
      copy.tag = tag;
      copy.id = id;
      server.log().read(copy, done);
    };
    server_.cluster_.world().scheduler().after(delay->second, send);
  }
  void append(const client::Batch& batch, client::Callback<client::Appended> done) override {
    if (const std::optional<Error> mistake = mistake_in(batch)) return refuse(done, *mistake);
    if (server_.full_tags.contains(std::string(batch.tag)))
      return refuse(done, {.code = ErrorCode::kDiskFull, .retry = true});
    if (const auto overtake = std::exchange(server_.before_next_append, nullptr))
      return append_after(overtake, batch, done);
    server_.offers_sent += batch.entries.back().data.find(R"("offer":)") != Bytes::npos ? 1 : 0;
    server_.log().append(batch, done);
  }
  void release(const client::Release& release, client::Callback<std::string> done) override {
    if (server_.release_delay == 0s) return server_.log().release(release, done);
    const auto send = [&server = server_, release, done, tag = std::string(release.tag)] {
      server.log().release({tag, release.before, release.upto}, done);
    };
    server_.cluster_.world().scheduler().after(server_.release_delay, send);
  }
  void held(const client::ListHeld& list, client::Callback<client::HeldPage> done) override {
    server_.log().held(list, done);
  }
  void partitions(client::Callback<std::string> done) override { server_.log().partitions(done); }
  void admin(Bytes /*command*/, client::Callback<std::string> /*done*/) override { FAIL(); }
  void erasures(uint64_t after, client::Callback<std::string> done) override {
    server_.log().erasures(after, done);
  }

 private:
  // As a session finds it. A forged value can lead to one.
  static std::optional<Error> mistake_in(const auto& operation) {
    client::Request request;
    return client::prepare(operation, request);
  }

  void append_after(const std::function<void()>& overtake, const client::Batch& batch,
                    const client::Callback<client::Appended>& done) {
    CHECK(batch.entries.size() == 1);
    const auto send = [&server = server_, batch, done, tag = std::string(batch.tag),
                       data = std::string(batch.entries[0].data), id = std::string(batch.entries[0].id)] {
      server.log().append_one(
          {.tag = tag, .data = data, .id = id, .if_last = batch.if_last, .hold = batch.hold}, done);
    };
    server_.cluster_.world().scheduler().after(1ms, overtake);
    server_.cluster_.world().scheduler().after(200ms, send);
  }

  template <class T>
  void refuse(const client::Callback<T>& done, const Error& error) {
    server_.log().read(client::Read::tail(), [done, error](const auto& /*tail*/) { done(error); });
  }

  ObjectServer& server_;
  const std::string token_;
};

ObjectServer::ObjectServer(SimCluster& cluster, size_t index)
    : cluster_(cluster),
      engine_(cluster.engine(index % cluster.options().engines).host()),
      host_(cluster.world().add_host(text("objects", index), make_address(Role::kClient, 0), nullptr,
                                     {.fresh_address = true})) {
  host_.crash();
  boot();
}

void ObjectServer::boot() {
  host_.resume();
  if (host_.up()) return;
  host_.boot();
  log_ = std::make_shared<WireLog>(cluster_, host_, engine_);
  objects_ = std::make_unique<Objects>(ObjectsOptions{
      .clock = {[this] { return host_.env().now; }, [this] { return host_.env().wall_clock_ms(); },
                [](Time /*time*/) {}},
      .seed = host_.env().random.next(),
      .connect = [this](const std::string& token) { return std::make_shared<DelayingLog>(*this, token); },
      .cluster_version = [this] { return cluster_version; },
      .object_terms =
          [this] {
            ObjectTerms terms = cluster_.state().object_terms();
            terms.stamped_after = std::max(terms.stamped_after, stamped_after);
            return knows_terms ? terms : ObjectTerms();
          }});
  host_.on_poll = [this] {
    for (const std::function<void()>& arrival : std::exchange(arrivals_, {})) arrival();
    const Time next = log_->poll();
    return std::min(next, objects_->poll());
  };
}

void ObjectServer::crash() {
  host_.crash();
  objects_.reset();
  log_.reset();
  arrivals_.clear();
}

Task<Reply<Answer>> ObjectServer::ask(const Start& start, Duration wait) {
  return from_callback<Reply<Answer>>([&](const auto& done) {
    Scheduler& scheduler = cluster_.world().scheduler();
    scheduler.after(host_.up() ? wait + kTimeout + 100ms : 10ms, [done] {
      done(client::Error{.outcome = client::Outcome::kUnknown, .retry = true, .message = "no answer"});
    });
    if (!host_.up()) return;
    const auto answer = [&scheduler, done](const Reply<Answer>& reply) {
      scheduler.after(20us, [=] { done(reply); });
    };
    arrivals_.emplace_back([=, this] { start(*objects_, {"", kTimeout, answer, wait}); });
    host_.wake();
  });
}

Task<Done> pause(SimCluster& cluster, Duration time) {
  return from_callback<Done>(
      [&](const auto& done) { cluster.world().scheduler().after(time, [done] { done({}); }); });
}

}  // namespace metalog::objects

#include "runtime/rig.h"

#include <gtest/gtest.h>

namespace metalog {

bool eventually(const std::function<bool()>& condition) {
  for (const Time limit = monotonic_now() + 60s; monotonic_now() < limit;
       std::this_thread::sleep_for(200us)) {
    if (condition()) return true;
  }
  return false;
}

class TestNode::Puppet final : public Actor {
 public:
  Puppet(TestNode& node, Env& env) : node_(node), env_(env) { note("boot"); }

  void receive(Address from, const Message& message) override {
    if (const auto read = message.as<wire::Read>()) {
      env_.send(from, wire::Page{.request = read->request, .items = std::string(read->limit, 'x')});
    } else if (const auto append = message.as<wire::Append>()) {
      env_.send(from, wire::Appended{.request = append->request});
    } else if (const auto heard = message.as<Note>()) {
      note(heard->words);
      if (heard->words == "ping") env_.send(from, Note{"pong"});
    }
  }

  Time poll() override {
    if (loop_of(env_.self) == 0 && node_.action_ != nullptr) {
      (*node_.action_)(env_);
      node_.action_ = nullptr;
    }
    if (const Member* greeted = node_.keeps_greeting) {
      env_.introduce(*greeted);
      env_.send(greeted->address(), Note{"hello"});
    }
    return env_.now + 1ms;
  }

  void lost(Address /*peer*/) override { note("lost"); }
  void revoke(Address /*client*/, const std::string& /*reason*/) override { note("revoked"); }
  bool hand_over() override { return node_.handed_over; }
  void describe(Health& /*health*/) const override {}

 private:
  void note(const std::string& what) { node_.note(text(int{loop_of(env_.self)}, ": ", what)); }

  TestNode& node_;
  Env& env_;
};

TestNode::TestNode(Options options)
    : options_(std::move(options)),
      member_{.name = options_.name, .role = options_.role, .loops = options_.loops} {
  start();
}

void TestNode::start() {
  const bool first = member_.endpoint.empty();
  std::vector<Fd> listeners;
  listeners.push_back(
      std::move(*listen_on(first ? Endpoint{"127.0.0.1", 0} : *Endpoint::parse(member_.endpoint), 60s)));
  member_.endpoint = near_end(listeners[0]).text();
  if (options_.unix_twin)
    listeners.push_back(std::move(*listen_on_path(unix_twin_of(near_end(listeners[0])), 60s)));
  const size_t boots = count("0: boot");
  server_ = std::move(*Server::start(
      {.cluster = options_.cluster,
       .self = member_,
       .seeds = {member_},
       .dir = options_.dir,
       .own_host = options_.unix_twin ? std::optional<std::string>("") : std::nullopt,
       .security = options_.security,
       .make_actor = [this](Env& env) { return std::make_unique<Puppet>(*this, env); },
       .on_loop_end = [this](const Status& end) { note(end ? "end" : "halt: " + end.failure().message); },
       .max_clients = options_.max_clients},
      std::move(listeners)));
  EXPECT_TRUE(sees("0: boot", boots + 1));
}

void TestNode::run(const std::function<void(Env&)>& action) {
  action_ = &action;
  CHECK(eventually([&] { return action_ == nullptr; }));
}

void TestNode::send(const Member& to, const std::string& words, uint8_t loop) {
  run([&](Env& env) {
    env.introduce(to);
    env.send(to.address(loop), Note{words});
  });
}

void TestNode::note(const std::string& event) {
  const std::lock_guard lock(mutex_);
  ++events_[event];
}

size_t TestNode::count(const std::string& event) const {
  const std::lock_guard lock(mutex_);
  const auto found = events_.find(event);
  return found == events_.end() ? 0 : found->second;
}

bool TestNode::sees(const std::string& event, size_t times) const {
  return eventually([&] { return count(event) >= times; });
}

std::vector<double> TestNode::metric(Bytes name) {
  std::vector<double> values;
  for (const std::vector<Metric>& loop : server_->health(60s).loops) {
    for (const Metric& metric : loop) {
      if (metric.name == name) values.push_back(metric.value);
    }
  }
  return values;
}

RawClient::RawClient(const Member& node) {
  connection_.emplace(std::move(*start_connecting(resolve(*Endpoint::parse(node.endpoint))->front())));
  tune_for_client(connection_->socket());
}

void RawClient::send_bytes(Bytes bytes) {
  if (!connection_->send(space_, bytes)) return;
  EXPECT_TRUE(eventually([&] { return !connection_->flush(space_) || connection_->backlog_bytes() == 0; }));
}

bool RawClient::take_next() {
  const auto gather = [&](const Message& message) {
    if (message.type != wire::FrameTrailer::kType) received_.emplace_back(message.type, message.body);
    return true;
  };
  EXPECT_TRUE(eventually([&] {
    if (received_.empty() && !closed_) closed_ = !connection_->receive(space_, kMiB, gather);
    return closed_ || !received_.empty();
  }));
  if (received_.empty()) return false;
  current_ = std::move(received_.front());
  received_.pop_front();
  return true;
}

}  // namespace metalog

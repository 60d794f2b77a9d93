#include "server/workflows/tables/census.h"

#include "server/workflows/history/erased_workflows.h"
#include "server/workflows/tables/lost_workflows.h"

namespace metalog::dispatcher {
namespace {

using Finish = HeldWalk::Finish;
using State = Standing::State;

}  // namespace

void Census::ask(ShardId shard, Customer customer) {
  waiting_[shard] = std::move(customer);
  begin();
}

void Census::begin() {
  if (!served_.empty() || waiting_.empty()) return;
  served_ = std::exchange(waiting_, {});
  const auto on_end = [this](const std::optional<client::Error>& /*none*/) {
    for (const auto& [shard, customer] : std::exchange(served_, {}))
      searches_.empty() ? customer.on_done() : searches_.back().on_done.push_back(customer.on_done);
    begin();
  };
  const auto retry = [this](const client::Error& error, std::function<void()> again) {
    context_.note_error(error);
    context_.after(Context::kPause, std::move(again));
  };
  walk_.emplace(context_.log, partitions_.note_tags.size(), "",
                HeldWalk::Visitor{[this](const client::HeldTag& held) { check(held.tag); }, on_end, retry});
}

const Census::Customer* Census::customer_for(Bytes tag) const {
  const auto found = served_.find(partitions_.home_of(tag));
  return found == served_.end() ? nullptr : &found->second;
}

void Census::check(const std::string& tag) {
  if (is_schedule(tag)) {
    if (const Customer* customer = customer_for(tag)) customer->on_live(tag, 0, "", {});
    return;
  }
  walk_->add([this, tag](const Finish& finish) {
    read_standing_of_any_tag(context_.log, tag, [=, this](const Reply<Standing>& standing) {
      if (!standing) return finish(standing.error());
      take(tag, *standing);
      finish({});
    });
  });
}

void Census::take(const std::string& tag, const Standing& standing) {
  const Customer* customer = customer_for(tag);
  if (standing.state == State::kGone && customer != nullptr) {
    searches_.push_back({tag, customer->on_erased, {}});
    if (searches_.size() == 1) search_first();
  }
  if (standing.state != State::kLive) return;
  if (standing.dispatched && customer != nullptr)
    customer->on_live(tag, standing.start.value_or(standing.round),
                      standing.parent_is_proven ? standing.parent : "", standing.traits);
  if (standing.is_self_run() && customer != nullptr) customer->on_self_run(tag, standing.round);
  for (const auto& [id, child] : standing.children) {
    if (customer_for(id) != nullptr) child.start ? check_child(tag, id, *child.start) : tell(tag, id);
  }
}

void Census::search_first() {
  find_erased_workflow(context_.log, searches_.front().tag, [this](const Reply<uint64_t>& start) {
    if (!start) {
      context_.note_error(start.error());
      return context_.after(Context::kPause, [this] { search_first(); });
    }
    const Search search = std::move(searches_.front());
    searches_.pop_front();
    if (!searches_.empty()) search_first();
    if (*start != 0) search.on_erased(search.tag, *start);
    for (const auto& on_done : search.on_done) on_done();
  });
}

// Its own check may come too late to see its parent, or not at all if someone has released it.
void Census::check_child(const std::string& parent, const std::string& child, uint64_t started) {
  walk_->add([=, this](const Finish& finish) {
    read_standing(context_.log, child, [=, this](const Reply<Standing>& standing) {
      if (!standing) return finish(standing.error());
      // A later round that names another parent may be another workflow's.
      if (standing->state == State::kLive && (standing->round < started || standing->parent == parent)) {
        customer_for(child)->on_live(child, started, standing->parent == parent ? parent : "",
                                     standing->traits);
      } else {
        tell(parent, child);
      }
      finish({});
    });
  });
}

void Census::tell(const std::string& parent, const std::string& child) {
  walk_->add([=, this](const Finish& finish) { tell_of_loss(context_, parent, child, finish); });
}

}  // namespace metalog::dispatcher

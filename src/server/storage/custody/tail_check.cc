#include "server/storage/custody/tail_check.h"

#include "server/storage/catch_up/verifier.h"

namespace metalog::storage {
namespace {

constexpr Duration kOverdueAfter = 1s;

}  // namespace

TailCheck::TailCheck(Context& context, const std::vector<ShardId>& shards)
    : context_(context), overdue_at_(context.env.now + kOverdueAfter) {
  CHECK(context_.state().boot_of(context_.env.self) == context_.env.boot);
  for (const ShardId id : shards) {
    const ShardState& shard = context_.state().shard(id);
    if (shard.counts_on(context_.env.self)) ordered_[id] = shard.ordered.length;
  }
}

bool TailCheck::poll() {
  bool knows_all = true;
  std::erase_if(ordered_, [&](const auto& item) {
    const auto [shard, ordered] = item;
    const bool is_placed = context_.state().shard(shard).has_replica(context_.env.self);
    const std::optional<Offset> stored = is_placed ? stored_length(context_, shard) : ordered;
    knows_all &= stored.has_value();
    if (stored) read_back_.require(shard, {*stored, ordered});
    has_found_a_lack_ |= stored && *stored < ordered;
    return stored >= ordered;
  });
  context_.wake_at(read_back_.poll());
  return knows_all && read_back_.has_passed();
}

std::string TailCheck::problem() const {
  return text("its log lacks ordered entries, so it writes nothing", read_back_.problem(),
              read_back_.is_stuck() ? ". They may be in a damaged or missing file: start that shard's other "
                                      "replicas, or put the missing file back"
                                    : "");
}

}  // namespace metalog::storage

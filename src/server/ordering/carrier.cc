#include "server/ordering/carrier.h"

#include <cerrno>

#include "common/actor/small_file.h"
#include "server/ordering/stumps.h"

namespace metalog {
namespace {

constexpr const char* kFile = "carried";
constexpr Duration kRepeatInterval = 50ms;
// A leader of release 0.6.0 takes no stump of a tag that is erased as far, and the cluster must still start.
constexpr Duration kPatienceWithALeader = 10s;

FileFormat format_of(const Env& env) {
  return {.magic = 0x5252434d /* "MCRR" */, .version = 1, .cluster = env.cluster};
}

}  // namespace

Status save_carried(Env& env, const std::string& node_name, const wire::Carried& carried) {
  if (Status labelled = FolderOwner::save_label(env, node_name, kThirdClusterVersion); !labelled)
    return labelled;
  return replace_small_file(env.disk(), kFile, format_of(env), encoded(carried));
}

Result<wire::Carried> load_carried(Env& env) {
  const Result<std::string> content = read_small_file(env.disk(), kFile, format_of(env));
  if (content) return decode<wire::Carried>(*content).value_or(wire::Carried());
  if (!is_missing_or_damaged(env, content.failure())) return content.failure();
  if (content.failure().error_number != ENOENT) {
    env.log(Severity::kError,
            "its list of the erasures that followed the backup is damaged: unless another node of this "
            "host has it, erase those tags again");
  }
  return wire::Carried();
}

Time Carrier::poll(const State& state, FolderOwner& owner) {
  if (!has_file_ && !state.is_newly_restored()) return kNever;
  const bool has_moved = is_under_way(state) && drop_what_is_in_force(state);
  if (!has_moved && env_.now < due_at_) return due_at_;
  if (is_under_way(state)) {
    send_(next_part());
  } else if (state.is_newly_restored()) {
    send_({*state.incarnations().last_restore()});
  }
  if (has_file_ && left_.is_empty()) remove_file(state, owner);
  return due_at_ = env_.now + kRepeatInterval;
}

bool Carrier::drop_what_is_in_force(const State& state) {
  const auto before = std::pair(left_.last_fence, left_.erasures.size());
  if (left_.last_fence <= state.last_fence()) left_.last_fence = 0;
  std::vector<Erasure>& erasures = left_.erasures;
  const bool has_had_a_leader = state.incarnations().current() != left_.restore;
  if (has_had_a_leader) insists_until_ = std::min(insists_until_, env_.now + kPatienceWithALeader);
  const auto is_done = [&](const Erasure& erasure) {
    return env_.now < insists_until_ ? is_in_force(erasure, state.erasures())
                                     : state.erasures().covers(erasure.tag, erasure.upto);
  };
  while (!erasures.empty() && is_done(erasures.back())) erasures.pop_back();
  return before != std::pair(left_.last_fence, erasures.size());
}

wire::Carried Carrier::next_part() const {
  wire::Carried part{left_.restore, left_.last_fence};
  uint64_t weight = 0;
  for (auto next = left_.erasures.rbegin(); next != left_.erasures.rend() && weight < kMaxEraseWeight; ++next)
    weight += part.erasures.emplace_back(*next).weight();
  return part;
}

// The label goes first, since only the file tells the next boot that the label may be lowered.
void Carrier::remove_file(const State& state, FolderOwner& owner) {
  const Member* self = state.member_at(env_.self);
  if (self == nullptr || is_removing_) return;
  if (owner.version() > state.version()) return owner.write_label(self->name, state.version());
  is_removing_ = true;
  const auto removed = std::make_shared<Status>();
  env_.disk().start_job([&disk = env_.disk(), removed] { *removed = disk.remove(kFile); },
                        [this, removed] {
                          is_removing_ = false;
                          has_file_ = !*removed && removed->failure().error_number != ENOENT;
                        });
}

}  // namespace metalog

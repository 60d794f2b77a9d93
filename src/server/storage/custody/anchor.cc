#include "server/storage/custody/anchor.h"

#include <cerrno>

#include "common/actor/small_file.h"
#include "server/storage/index/upkeep/job.h"
#include "server/storage/trouble.h"
#include "server/storage/witness.h"

namespace metalog::storage {
namespace {

constexpr uint32_t kVersion = 3;
constexpr Duration kSaveInterval = 1s;

FileFormat format_of(const Env& env, uint32_t version = kVersion) {
  return {.magic = 0x434e414d /* "MANC" */, .version = version, .cluster = env.cluster};
}

std::string how_to_join(const State& state) {
  const std::optional<IncarnationId> restore = state.incarnations().last_restore();
  return text(
      ". To follow the sequencers instead, move this folder aside",
      restore ? text(", or run `metalog restore` here with `--join ", format_restore_id(*restore), '`') : "");
}

Result<std::string> read_any_version(Env& env) {
  const auto is_other = [](const auto& read) { return !read && read.failure().error_number == EPROTO; };
  Result<std::string> content = read_small_file(env.disk(), Anchor::kFile, format_of(env));
  for (uint32_t version = kVersion - 1; version > 0 && is_other(content); --version) {
    if (auto old = read_small_file(env.disk(), Anchor::kFile, format_of(env, version)); !is_other(old))
      return old;
  }
  return content;
}

}  // namespace

Result<Anchor> Anchor::read(Env& env) {
  Anchor anchor(env);
  const Result<std::string> content = read_any_version(env);
  if (content) {
    // The fields that an older version lacks are zero.
    std::string fields = *content;
    fields.resize(encoded_size(Point{}));
    anchor.saved_ = decode<Point>(fields).value_or(Point{});
    if (const wire::SeenEntry cut = Witness::read(env); cut.incarnation == anchor.saved_.incarnation)
      anchor.saved_.index = std::max(anchor.saved_.index, cut.index);
  } else if (content.failure().error_number == EPROTO) {
    anchor.foreign_ = content.failure().message;
  } else if (content.failure().error_number == EBADMSG) {
    return Failure{content.failure().message, EBADMSG, kFile};
  } else if (content.failure().error_number != ENOENT) {
    return content.failure();
  }
  return anchor;
}

std::optional<std::string> Anchor::objection(const State& state, bool current,
                                             const wire::SeenEntry& witnessed) const {
  if (foreign_) return foreign_;
  if (saved_.origin == 0 || state.origin() == 0) return std::nullopt;
  if (state.origin() != saved_.origin) {
    return "the sequencers have founded a new metalog, and this disk belongs to the one before: keep "
           "it, and put back the sequencers' newest folders";
  }
  if (!current) return std::nullopt;
  // A restored metalog may have grown past this disk's tail, with other records under the same epochs and
  // offsets.
  const MetaIndex seen =
      std::max(saved_.index, witnessed.incarnation == saved_.incarnation ? witnessed.index : MetaIndex());
  const bool continues = saved_.incarnation == IncarnationId{} ||
                         state.incarnations().continues(saved_.incarnation, seen, saved_.tail);
  if (continues && state.tail() >= saved_.tail) return std::nullopt;
  const bool is_just_restored =
      is_of_restore(saved_.incarnation) && saved_.incarnation != IncarnationId{saved_.origin};
  if (!continues && is_just_restored) {
    return text("this disk is of restore ", format_restore_id(saved_.incarnation),
                ", in which the sequencers took no part. To go back to its backup, stop every node, and "
                "restore the other hosts with `--join` and that ID",
                how_to_join(state));
  }
  if (state.tail() < saved_.tail) {
    return text("the sequencers' metalog ends at record ", state.tail(), ", but this disk has seen record ",
                saved_.tail, ": most of their disks must be old copies", how_to_join(state));
  }
  if (saved_.index < state.incarnations().kept.front().first) {
    return "the cluster has served through so many starts of all its sequencers since this disk was last "
           "used that it can't tell whether it was restored meanwhile: once `metalog status` shows that "
           "every shard serves, move this folder aside and start the node again";
  }
  return "the sequencers' metalog has lost entries, or was restored from a copy that is older than this "
         "disk, which may have the only copy of later records. To keep those, put back the sequencers' "
         "newest folders" +
         how_to_join(state);
}

// Version 1 names only the founding.
wire::SeenEntry Anchor::seen() const {
  if (known() && saved_.incarnation == IncarnationId{}) return {IncarnationId{saved_.origin}, MetaIndex(1)};
  return {saved_.incarnation, saved_.index};
}

Time Anchor::poll(const State& state, const SyncedLog& log) {
  const Point point{state.origin(), state.tail(), state.incarnations().current(), state.index(), log};
  if (saving_ || point == saved_) return kNever;
  // Epochs of the new incarnation may be given out again after a restore, so the disk must say that it has
  // seen it.
  if (std::exchange(incarnation_, point.incarnation) != point.incarnation) hurry();
  // A sequencer's disk from before the change must get no consent to lead with the old members.
  if (std::exchange(members_index_, state.members_index()) != state.members_index()) hurry();
  // Fences may leap with the offset, and a restore can't tell how far.
  if (std::exchange(fence_offset_, state.object_terms().fence_offset) != state.object_terms().fence_offset)
    hurry();
  if (env_.now < save_at_) return save_at_;
  saving_ = true;
  save_at_ = env_.now + kSaveInterval;
  const auto edition = ErasureList::Edition::of(state);
  // A purge waits for the anchor, so the list goes first. But neither waits for a disk to have room for it.
  const auto save = [&disk = env_.disk(), format = format_of(env_), point,
                     list = edition == listed_ ? "" : ErasureList::encode(state)] {
    const Status listed = list.empty() ? Status() : ErasureList::save(disk, format.cluster, list);
    return std::pair(listed, rewrite_small_file(disk, kFile, format, encoded(point)));
  };
  tag_index::start_job(env_.disk(), save, [this, point, edition](const std::pair<Status, Status>& outcome) {
    const auto& [listed, anchored] = outcome;
    saving_ = false;
    note_outcome(env_, "save its list of erasures", listed, list_problem_);
    note_outcome(env_, "save the anchor", anchored, problem_);
    if (listed) listed_ = edition;
    if (!anchored) return;
    saved_ = point;
    erasures_ = edition.erasures;
  });
  return kNever;
}

bool tell_what_it_has_seen(Env& env, const State& state, const wire::SeenEntry& anchored, Address from,
                           const Message& message) {
  const auto ask = message.as<wire::AskSeen>();
  if (ask) env.send(from, wire::Seen{ask->asker, state.newest(), anchored});
  return ask.has_value();
}

}  // namespace metalog::storage

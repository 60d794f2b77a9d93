#include "common/actor/folder_owner.h"

#include <algorithm>
#include <cerrno>

#include "common/actor/small_file.h"

namespace metalog {
namespace {

constexpr Duration kRetryDelay = 1s;

// The cluster's version follows, unless it is the first.
struct Label {
  Address loop{};
  std::string node_name;
};

FileFormat format_of(const Env& env) {
  return {.magic = 0x4e574f4d /* "MOWN" */, .version = 1, .cluster = env.cluster};
}

std::string label_of(const Env& env, const std::string& node_name, ClusterVersion version) {
  return encoded(Label{env.self, node_name}) + (version > kFirstClusterVersion ? encoded(version) : "");
}

Failure not_ours(const std::string& whose) {
  return {text("its folder holds the data of ", whose,
               ", and is left alone: give each node the folder and the name that it had, or an empty folder"),
          EPROTO};
}

// Each role makes one of these files at its first boot.
Status check_role_of_files(Env& env) {
  const auto names = env.disk().list();
  if (!names) return names.failure();
  const bool sequencers = std::ranges::count(*names, "metalog-0") > 0;
  const bool storage = std::ranges::count(*names, "anchor") > 0;
  if (sequencers == storage || sequencers == (role_of(env.self) == Role::kSequencer)) return {};
  return not_ours(sequencers ? "a sequencer" : "a storage node");
}

}  // namespace

Result<FolderOwner> FolderOwner::read(Env& env) {
  const Result<std::string> content = read_small_file(env.disk(), kFile, format_of(env));
  if (!content && !is_missing_or_damaged(env, content.failure())) return content.failure();
  Bytes rest = content ? Bytes(*content) : Bytes();
  Label label;
  ClusterVersion version = kFirstClusterVersion;
  if (!take(rest, label) || (!rest.empty() && !take(rest, version))) {
    if (Status status = check_role_of_files(env); !status) return status.failure();
    return FolderOwner(env, ClusterVersion());
  }
  if (label.loop != env.self) {
    const char* role = role_of(label.loop) == Role::kSequencer ? "the sequencer " : "the storage node ";
    return not_ours(text(role, label.node_name, " (loop ", int{loop_of(label.loop)}, ")"));
  }
  if (Status status = env.release.check_supports(version); !status) return status.failure();
  return FolderOwner(env, version);
}

Status FolderOwner::save_label(Env& env, const std::string& node_name, ClusterVersion version) {
  return replace_small_file(env.disk(), kFile, format_of(env), label_of(env, node_name, version));
}

void FolderOwner::write_label(const std::string& node_name, ClusterVersion version) {
  if (env_->now < label_at_) return;
  const bool is_first = std::exchange(label_at_, kNever) == Time{};
  auto status = std::make_shared<Status>();
  Env& env = *env_;
  env.disk().start_job(
      [&disk = env.disk(), format = format_of(env), label = label_of(env, node_name, version), status] {
        *status = replace_small_file(disk, kFile, format, label);
      },
      [this, &env, status, is_first, version] {
        if (*status) version_ = version;
        label_at_ = env.now + kRetryDelay;
        if (!*status && is_first)
          env.log(Severity::kWarning, "can't label its folder: " + status->failure().message);
      });
}

}  // namespace metalog

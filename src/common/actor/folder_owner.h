// Says whose data a loop's folder holds. A node that started on another's folder would take the shards that
// it finds there for leftovers, and delete them.
#pragma once

#include "common/actor/env.h"

namespace metalog {

class FolderOwner {
 public:
  static constexpr const char* kFile = "owner";

  // Blocking, and called before anything else touches the folder. Fails with EPROTO if the folder belongs to
  // another loop, node, role or cluster, or if this release is too old for it.
  static Result<FolderOwner> read(Env& env);

  // Blocking, for a folder that no loop runs on yet.
  static Status save_label(Env& env, const std::string& node_name, ClusterVersion version);

  // False if the folder is new, its label is damaged, or a release without labels wrote it.
  bool labelled() const { return version_ != ClusterVersion(); }
  // The cluster's version as the label has it, or zero.
  ClusterVersion version() const { return version_; }
  // Labels the folder in the background. If that fails, a call a while later tries again.
  void write_label(const std::string& node_name, ClusterVersion version);

 private:
  FolderOwner(Env& env, ClusterVersion version) : env_(&env), version_(version) {}

  Env* env_;
  ClusterVersion version_;
  Time label_at_{};  // It is kNever during an attempt.
};

}  // namespace metalog

// Syncs the place of a cut while the cluster has no panel of witnesses. See
// server/sequencer/raft/witnesses.h. The anchor is too slow for that, so this has a file of one block, which
// a boot takes as the anchor's newest part.
#pragma once

#include "common/actor/block_memory.h"
#include "common/actor/env.h"
#include "common/wire/witness.h"

namespace metalog::storage {

class Witness {
 public:
  static constexpr const char* kFile = "witness";

  explicit Witness(Env& env) : env_(env) {}
  // Blocking. A file that is missing, damaged or unreadable says nothing, and other nodes' do.
  static wire::SeenEntry read(Env& env);

  void on_request(Address from, const wire::Witness& request);
  // Call it every turn. It witnesses only in the incarnation that the anchor's file names.
  void poll(IncarnationId anchored);
  const wire::SeenEntry& synced() const { return synced_; }

 private:
  void answer();
  void open();
  void write();
  void finish(const Status& status);

  Env& env_;
  std::shared_ptr<File> file_;
  const BlockMemory block_ = allocate_block_memory(kBlockBytes);
  Address leader_{};
  Address way_{};
  wire::SeenEntry wanted_;
  wire::SeenEntry synced_;
  bool is_busy_ = false;
  Time retry_at_{};
  std::string problem_;
};

}  // namespace metalog::storage

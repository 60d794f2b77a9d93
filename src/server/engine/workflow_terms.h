// What an append means to workflows, in the general terms that shards understand.
#pragma once

#include "common/wire/shard.h"
#include "common/wire/workflow.h"

namespace metalog::engine {

struct WorkflowTerms {
  // For each of the append's records in turn. `change` is as the client gave it.
  void add(const RecordView& record, wire::HoldChange change) {
    guarded |= record.id == wire::kResultId && change != wire::HoldChange::kEndWorkflow;
    ends |= record.id == wire::kResultId && change == wire::HoldChange::kEndWorkflow;
    if (change != wire::HoldChange::kHold && change != wire::HoldChange::kHoldIfNew) return;
    if (record.id == wire::kStartId) holder = wire::Holder::kStartedWorkflow;
    const auto& [input, checkpoint, field] = wire::kUnlessWorkflow;
    if ((record.id == input || record.id.ends_with(checkpoint)) && record.data.find(field) != Bytes::npos)
      holder = std::max(holder, wire::Holder::kWorkflow);
  }

  wire::Holder holder{};
  bool guarded = false;  // It has a plain record that would end a workflow, and so needs kUnlessWorkflow.
  bool ends = false;     // It has a workflow's own result.
};

}  // namespace metalog::engine

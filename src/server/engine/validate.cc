#include "server/engine/validate.h"

#include <algorithm>
#include <vector>

#include "common/wire/workflow.h"

namespace metalog::engine {
namespace {

using wire::ErrorCode;

Refusal invalid(std::string message) { return {ErrorCode::kInvalid, std::move(message)}; }

Refusal refusal_for(const BrokenLimit& broken) {
  return {broken.too_large ? ErrorCode::kTooLarge : ErrorCode::kInvalid, broken.message};
}

std::optional<Refusal> take_valid_record(Bytes& records, RecordView& record,
                                         const IsDispatcher& is_dispatcher) {
  if (!take_record(records, record)) return invalid("a record is cut short");
  if (const auto broken = broken_limit(record)) return refusal_for(*broken);
  if (record.id == kErasedId)
    return invalid(text("the request ID ", kErasedId, " is only for erased records"));
  bool is_reserved = wire::is_dispatchers(record.tag);
  record.for_each_also([&](Bytes tag) { is_reserved |= wire::is_dispatchers(tag); });
  if (!is_reserved || is_dispatcher()) return std::nullopt;
  return Refusal{ErrorCode::kForbidden,
                 text("tags that begin with ", wire::kDispatchersPrefix, " belong to the cluster")};
}

std::optional<Refusal> fault_in_batch(const RecordView& first, Bytes rest,
                                      const IsDispatcher& is_dispatcher) {
  std::vector<Bytes> ids{first.id};
  for (RecordView record; !rest.empty(); ids.push_back(record.id)) {
    if (auto fault = take_valid_record(rest, record, is_dispatcher)) return fault;
    if (record.tag != first.tag) return invalid("the records of one append must have the same home tag");
    if (ids.size() == kMaxAppendRecords) {
      return Refusal{ErrorCode::kTooLarge,
                     text("an append may have at most ", kMaxAppendRecords, " records")};
    }
  }
  std::ranges::sort(ids);
  if (std::ranges::adjacent_find(ids) != ids.end()) {
    return invalid("the records of one append must have different request IDs");
  }
  return std::nullopt;
}

}  // namespace

std::optional<Refusal> fault_in(const wire::DatedAppend& request, const IsDispatcher& is_dispatcher) {
  if (is_command(request.hold) || request.hold > wire::HoldChange::kEndWorkflow)
    return invalid("the append's change of its hold is unknown");
  Bytes records = request.records;
  RecordView first;
  if (records.empty()) return invalid("an append needs at least one record");
  if (auto fault = take_valid_record(records, first, is_dispatcher)) return fault;
  if (records.empty()) return std::nullopt;
  if (request.records.size() > kMaxAppendBytes) {
    return Refusal{ErrorCode::kTooLarge,
                   text("the append has ", request.records.size(), " bytes; the limit is ", kMaxAppendBytes)};
  }
  return fault_in_batch(first, records, is_dispatcher);
}

std::optional<Refusal> fault_in(const wire::Scan& request) {
  if (const auto broken = broken_limit(request.read, request.prefix, request.share))
    return refusal_for(*broken);
  return fault_in(request.read);
}

std::optional<Refusal> fault_in(const wire::Read& request) {
  if (request.upto && request.wait_ms > 0) return invalid("a read with `upto` can't wait");
  if (request.tag.empty()) {
    if (!request.id.empty()) return invalid("a read by request ID needs the record's home tag");
    return std::nullopt;
  }
  if (const auto broken = broken_tag_limit(request.tag)) return refusal_for(*broken);
  if (request.id.empty()) return std::nullopt;
  if (const auto broken = broken_id_limit(request.id)) return refusal_for(*broken);
  return std::nullopt;
}

std::optional<Refusal> fault_in(const wire::Release& request) {
  const auto broken = broken_tag_limit(request.tag);
  return broken ? std::optional(refusal_for(*broken)) : std::nullopt;
}

}  // namespace metalog::engine

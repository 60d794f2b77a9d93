// What a workflow is given at its start, beside its input: a key by which it takes turns with others,
// labels by which it is found, and the trace that its calls belong to. Its start note, its input and its
// checkpoints all have them. A checkpoint, and a restart's copy, may also have a version.
#pragma once

#include <map>

#include "common/base/json_view.h"
#include "server/workflows/history/table.h"

namespace metalog::dispatcher {

using Labels = std::map<std::string, std::string>;

// The version of a workflow that stays with a function which has none.
inline constexpr Bytes kNoVersion = "none";
constexpr Bytes or_none(Bytes version) { return version.empty() ? kNoVersion : version; }
// What is wrong with a version's name, if anything is.
std::optional<std::string> broken_version(Bytes version);
// Two nested prefixes may each have a version of one name, and a history names no prefix. So the registry and
// the histories know the later of the two by a name that has its prefix's length added.
std::string qualified_version(Bytes name, Bytes prefix);
// As users know it.
Bytes unqualified(Bytes version);
// Empty unless it is a sound name.
std::string version_in(const json::View& value);

// The 55 characters of W3C's header, in its version 00.
bool is_traceparent(Bytes value);

struct Traits {
  // From a record's data. It ignores what is past the limits.
  static Traits parse(Bytes data);

  // Takes NAME=VALUE. These say what is wrong, if anything is.
  [[nodiscard]] std::optional<std::string> add_label(Bytes assignment);
  [[nodiscard]] std::optional<std::string> set_fair_key(Bytes key);
  [[nodiscard]] std::optional<std::string> set_traceparent(Bytes value);

  // Further members of a JSON object.
  std::string fields() const;
  void store(Table& table, Table::Handle handle) const;

  std::string fair_key;
  Labels labels;
  std::string version;
  std::string traceparent;
};

std::string json_of(const Labels& labels);
LabelHashes hashes_of(const Labels& labels, const TagHasher& hasher);
bool has_all(const LabelHashes& hashes, const LabelHashes& wanted);

}  // namespace metalog::dispatcher

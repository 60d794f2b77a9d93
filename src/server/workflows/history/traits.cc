#include "server/workflows/history/traits.h"

#include "client/json/answers.h"
#include "common/base/text.h"

namespace metalog::dispatcher {
namespace {

constexpr size_t kMostTextBytes = 255;
constexpr size_t kMostVersionBytes = 64;
// The SDKs take only the signs that a user's name may have too.
constexpr Bytes kQualifierMark = "+.";

uint32_t nonzero_hash(const TagHasher& hasher, Bytes content) {
  return std::max(static_cast<uint32_t>(hasher(content).high), 1U);
}

}  // namespace

std::optional<std::string> broken_version(Bytes version) {
  const auto is_allowed = [](char it) {
    return (it >= '0' && it <= '9') || (it >= 'a' && it <= 'z') || (it >= 'A' && it <= 'Z') ||
           Bytes("._+-").find(it) != Bytes::npos;
  };
  if (!version.empty() && version.size() <= kMostVersionBytes && std::ranges::all_of(version, is_allowed))
    return std::nullopt;
  return text("a version is 1 to ", kMostVersionBytes, " letters, digits and signs of ._+-");
}

std::string qualified_version(Bytes name, Bytes prefix) { return text(name, kQualifierMark, prefix.size()); }

Bytes unqualified(Bytes version) {
  const Bytes stem = version.substr(0, version.find_last_not_of("0123456789") + 1);
  const bool is_qualified = stem != version && stem != kQualifierMark && stem.ends_with(kQualifierMark);
  return is_qualified ? stem.substr(0, stem.size() - kQualifierMark.size()) : version;
}

std::string version_in(const json::View& value) {
  std::string version = value.text();
  return version.empty() || broken_version(version) ? "" : version;
}

bool is_traceparent(Bytes value) {
  constexpr Bytes kBlank = "00-00000000000000000000000000000000-0000000000000000-00";
  const auto fits = [](char given, char blank) {
    return blank == '-' ? given == '-' : (given >= '0' && given <= '9') || (given >= 'a' && given <= 'f');
  };
  return std::ranges::equal(value, kBlank, fits) && value.starts_with("00") &&
         value.substr(3, 32) != kBlank.substr(3, 32) && value.substr(36, 16) != kBlank.substr(36, 16);
}

Traits Traits::parse(Bytes data) {
  Traits traits;
  json::View::of(data).for_each_member([&](const json::View& field, const json::View& content) {
    if (field.spelling() == R"("fair_key")") std::ignore = traits.set_fair_key(content.text());
    if (field.spelling() == R"("traceparent")") std::ignore = traits.set_traceparent(content.text());
    if (field.spelling() == R"("version")") traits.version = version_in(content);
    if (field.spelling() != R"("labels")") return;
    content.for_each_member([&](const json::View& name, const json::View& value) {
      std::ignore = traits.add_label(name.text() + '=' + value.text());
    });
  });
  return traits;
}

std::optional<std::string> Traits::add_label(Bytes assignment) {
  const size_t equals = assignment.find('=');
  if (equals == 0 || equals == Bytes::npos) return "a label must be NAME=VALUE";
  if (assignment.size() > kMostTextBytes || !is_utf8(assignment))
    return text("a label, as NAME=VALUE, must be at most ", kMostTextBytes, " bytes of UTF-8");
  if (labels.size() == kMostLabels) return text("a workflow has at most ", kMostLabels, " labels");
  if (labels.emplace(assignment.substr(0, equals), assignment.substr(equals + 1)).second) return std::nullopt;
  return "two labels have the same name";
}

std::optional<std::string> Traits::set_fair_key(Bytes key) {
  if (key.size() > kMostTextBytes || !is_utf8(key))
    return text("a fair key must be at most ", kMostTextBytes, " bytes of UTF-8");
  fair_key = key;
  return std::nullopt;
}

std::optional<std::string> Traits::set_traceparent(Bytes value) {
  if (!value.empty() && !is_traceparent(value))
    return "a traceparent is 00-TRACE-SPAN-FLAGS, as in W3C's header";
  traceparent = value;
  return std::nullopt;
}

std::string Traits::fields() const {
  return (fair_key.empty() ? "" : R"(,"fair_key":)" + json::quoted(fair_key)) +
         (labels.empty() ? "" : R"(,"labels":)" + json_of(labels)) +
         (version.empty() ? "" : R"(,"version":)" + json::quoted(version)) +
         (traceparent.empty() ? "" : R"(,"traceparent":)" + json::quoted(traceparent));
}

void Traits::store(Table& table, Table::Handle handle) const {
  table.set_fair_key(handle, fair_key.empty() ? 0 : nonzero_hash(table.hasher(), fair_key));
  table.set_version(handle, version);
  table.set_traceparent(handle, traceparent);
  table.set_labels(handle, hashes_of(labels, table.hasher()));
}

std::string json_of(const Labels& labels) {
  std::string members;
  for (const auto& [name, value] : labels)
    members += text(members.empty() ? "" : ",", json::quoted(name), ':', json::quoted(value));
  return '{' + members + '}';
}

LabelHashes hashes_of(const Labels& labels, const TagHasher& hasher) {
  LabelHashes hashes{};
  size_t count = 0;
  for (const auto& [name, value] : labels) hashes.at(count++) = nonzero_hash(hasher, text(name, '=', value));
  return hashes;
}

bool has_all(const LabelHashes& hashes, const LabelHashes& wanted) {
  return std::ranges::all_of(
      wanted, [&](uint32_t hash) { return hash == 0 || std::ranges::find(hashes, hash) != hashes.end(); });
}

}  // namespace metalog::dispatcher

#include "common/security/token.h"

#include <openssl/crypto.h>

#include <algorithm>

#include "common/base/hash.h"
#include "common/base/hex.h"
#include "common/base/json_view.h"
#include "common/base/text.h"
#include "common/wire/call.h"
#include "common/wire/client.h"
#include "common/wire/date.h"
#include "common/wire/hold.h"
#include "common/wire/object_ids.h"
#include "common/wire/restart.h"
#include "common/wire/scan.h"
#include "common/wire/watermark.h"
#include "common/wire/workflow.h"

namespace metalog {
namespace {

Key signature_of(const Secret& secret, Bytes rights) {
  return sign(secret.key_for("tokens, version 1"), rights);
}

// The right to signal came later. Tokens without it keep their bytes, so those that were handed out still
// hold.
std::string encoded_rights(const Rights& rights) {
  std::string bytes = encoded(rights);
  if (rights.signal.empty()) bytes.resize(bytes.size() - encoded_size(rights.signal));
  return bytes;
}

struct UniqueRights {
  Rights rights;
  uint64_t nonce = 0;
};

struct NamedRights {
  UniqueRights unique;
  std::string tenant;
};

std::optional<Rights> decode_rights(Bytes bytes) {
  if (const auto named = decode<NamedRights>(bytes)) return named->unique.rights;
  if (const auto unique = decode<UniqueRights>(bytes)) return unique->rights;
  std::optional<Rights> rights = decode<Rights>(bytes);
  return rights ? rights : decode<Rights>(std::string(bytes) + encoded(Rights().signal));
}

bool covers(const std::vector<std::string>& prefixes, Bytes tag) {
  return std::ranges::any_of(prefixes, [&](const std::string& prefix) { return tag.starts_with(prefix); });
}

// A tag that isn't text can't be shown.
std::string the_tag(Bytes tag) { return broken_tag_limit(tag) ? "the tag" : text("the tag '", tag, "'"); }

// An erasure believes a list of restarts, so one takes the right to its seal, even if it lacks that.
bool lists_anothers_copy(const Rights& rights, const RecordView& record) {
  if (!record.id.starts_with(wire::kRestartedPrefix) || record.tag.find(wire::kRestartsInfix) == Bytes::npos)
    return false;
  const std::string copy = json::View::of(record.data)["as"].text();
  return !copy.empty() && !rights.may_append(wire::seal_of(copy));
}

std::optional<std::string> append_refusal(const Rights& rights, Bytes records, wire::HoldChange hold) {
  if (rights.may_append("")) return std::nullopt;
  std::optional<Bytes> denied;
  const auto check = [&](Bytes tag) {
    if (!denied && !rights.may_append(tag)) denied = tag;
  };
  for (RecordView record; !records.empty() && !denied;) {
    if (!take_record(records, record)) return "the records are malformed";
    if (!rights.may_append(record.tag) && rights.may_signal(record.tag)) {
      const bool plain = hold == wire::HoldChange::kNone || hold == wire::HoldChange::kHoldIfNew;
      if (plain && record.id.starts_with(wire::kSignalPrefix) && record.also.empty()) continue;
      return "the token may only signal this tag: a request ID that begins with 'signal/', and no further "
             "tag, hold or release";
    }
    check(record.tag);
    record.for_each_also(check);
    if (!denied && lists_anothers_copy(rights, record))
      return "the token may not append to the tag that this list of restarts names as a copy";
  }
  if (!denied) return std::nullopt;
  return "the token may not append to " + the_tag(*denied);
}

std::optional<std::string> unless(bool allowed, const char* reason) {
  return allowed ? std::nullopt : std::optional<std::string>(reason);
}

std::optional<std::string> read_refusal(const Rights& rights, const wire::Read& read) {
  const bool only_tail = read.tag.empty() && read.limit == 0 && read.id.empty();
  if (only_tail || rights.may_read(read.tag)) return std::nullopt;
  return "the token may not read " + (read.tag.empty() ? "the whole log" : the_tag(read.tag));
}

}  // namespace

bool Rights::may_read(Bytes tag) const { return covers(read, tag); }
bool Rights::may_append(Bytes tag) const { return covers(append, tag); }
bool Rights::may_signal(Bytes tag) const { return covers(signal, tag) && !tag.ends_with(kItemsEnding); }

Result<std::string> mint_token(const Secret& secret, const Rights& rights, std::optional<uint64_t> nonce,
                               Bytes tenant) {
  std::string content = nonce ? encoded(UniqueRights{rights, *nonce}) : encoded_rights(rights);
  if (!tenant.empty()) content = encoded(NamedRights{{rights, nonce.value_or(0)}, std::string(tenant)});
  const Key signature = signature_of(secret, content);
  content.append(signature.begin(), signature.end());
  std::string token = std::string(kTokenPrefix) + to_hex(content);
  if (token.size() > kMaxTokenBytes) {
    return Failure{text("too many prefixes, or too long a name: the token would be longer than ",
                        kMaxTokenBytes, " bytes")};
  }
  return token;
}

Result<Rights> check_token(const Secrets& secrets, Bytes token, uint64_t now_ms) {
  if (token.empty()) return Failure{"this cluster needs a token (`metalog token` makes one)"};
  if (!token.starts_with(kTokenPrefix)) {
    return Failure{text("this isn't a token, which begins with ", kTokenPrefix,
                        " and has no quotes or other text around it (`metalog token` makes one)")};
  }
  const Failure damaged{"the token is damaged: it is cut short, or has a line break or other text in it"};
  if (token.size() > kMaxTokenBytes) return damaged;
  const std::optional<std::string> content = from_hex(token.substr(kTokenPrefix.size()));
  if (!content || content->size() < sizeof(Key)) return damaged;
  const Bytes claimed(content->data(), content->size() - sizeof(Key));
  const auto has_signed = [&](const Secret& secret) {
    const Key expected = signature_of(secret, claimed);
    return CRYPTO_memcmp(expected.data(), claimed.end(), expected.size()) == 0;
  };
  std::optional<Rights> rights = decode_rights(claimed);
  if (!rights) return damaged;
  if (std::ranges::none_of(secrets.all(), has_signed)) {
    return Failure{"the token is damaged, isn't this cluster's, or was revoked by a change of the secret"};
  }
  if (rights->expired(now_ms)) return Failure{"the token has expired"};
  return *std::move(rights);
}

// The top bit is left to the dispatchers.
std::optional<std::string> tenant_name_of(Bytes token) {
  const std::optional<std::string> content = from_hex(token.substr(kTokenPrefix.size()));
  CHECK(content && content->size() >= sizeof(Key));
  const auto named = decode<NamedRights>(Bytes(*content).substr(0, content->size() - sizeof(Key)));
  return named ? std::optional(named->tenant) : std::nullopt;
}

TenantId tenant_of(Bytes token) {
  const std::optional<std::string> name = tenant_name_of(token);
  return tenant_named(name ? *name : from_hex(token.substr(kTokenPrefix.size())).value());
}

std::string normal_form(Bytes token) {
  std::string lower(token);
  for (char& letter : lower) {
    if (letter >= 'A' && letter <= 'F') letter += 'a' - 'A';
  }
  return lower;
}

std::optional<std::string> refusal(const Rights& rights, const Message& request) {
  if (const auto read = request.as<wire::Read>()) return read_refusal(rights, *read);
  if (const auto follow = request.as<wire::Follow>()) return read_refusal(rights, follow->read);
  if (const auto scan = request.as<wire::Scan>()) {
    if (rights.may_read(scan->prefix)) return std::nullopt;
    return scan->prefix.empty() ? "the token may not read the whole log"
                                : "the token may not read all tags with this prefix";
  }
  if (const auto append = request.as<wire::Append>()) return append_refusal(rights, append->records, {});
  if (const auto append = request.as<wire::DatedAppend>())
    return append_refusal(rights, append->records, append->hold);
  if (const auto releasing = request.as<wire::ReleasingAppend>())
    return append_refusal(rights, releasing->append.records, releasing->append.hold);
  if (const auto append = request.as<wire::PassedAppend>())
    return append_refusal(rights, append->records, append->hold);
  if (const auto release = request.as<wire::Release>()) {
    if (wire::is_dispatchers(release->tag))
      return unless(rights.admin, "releasing one of the cluster's own tags needs the admin right");
    return unless(rights.may_append(release->tag),
                  "the token may not append to this tag, and so not release it");
  }
  if (request.as<wire::AskDate>()) return std::nullopt;  // Every token may read the tail.
  if (const auto list = request.as<wire::ListHeld>())
    return unless(rights.may_read(list->prefix), "the token may not read all tags with this prefix");
  if (const auto asked = wire::request_for_keys(request)) {
    return unless(rights.may_read(asked->keys.prefix) && rights.may_append(asked->keys.prefix),
                  "a function's key needs the rights to read and to append to all tags with its prefix");
  }
  if (request.as<wire::ListErasures>())
    return unless(rights.may_read(wire::kDispatchersPrefix), "the token may not read the dispatchers' tags");
  if (wire::open_envelope<wire::Withdraw>(request)) return std::nullopt;
  if (wire::open_envelope<wire::Call>(request)) return std::nullopt;  // Its handler uses the same token.
  if (request.as<wire::ListPartitions>()) return std::nullopt;        // It shows nothing that is in the log.
  if (request.as<wire::Resume>()) return std::nullopt;  // It shows only the tail, which every token may read.
  if (!request.as<wire::Trim>() && !request.as<wire::Admin>()) return "the request is malformed";
  if (!rights.admin) return "the token has no admin right";
  return std::nullopt;
}

}  // namespace metalog

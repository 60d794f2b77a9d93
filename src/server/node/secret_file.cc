#include "server/node/secret_file.h"

#include <algorithm>
#include <array>
#include <boost/algorithm/string/replace.hpp>
#include <boost/algorithm/string/trim.hpp>
#include <filesystem>
#include <fstream>

#include "common/wire/record.h"
#include "server/node/files.h"
#include "server/runtime/logging.h"
#include "server/runtime/system.h"

namespace metalog {
namespace {

bool is_plain(char letter) {
  return (letter >= ' ' && letter <= '~') || letter == '\n' || letter == '\r' || letter == '\t';
}

// Where older encodings keep the letters of Cyrillic, Greek, Chinese and the like.
bool is_legacy_letter(char letter) { return letter == ' ' || static_cast<uint8_t>(letter) >= 0xa0; }

// In UTF-16, every second byte of an alphabet's letters is small.
bool is_bare_utf16(Bytes content) {
  std::array<bool, 2> all_small{true, true};
  for (size_t i = 0; i < content.size(); ++i) all_small[i % 2] &= static_cast<uint8_t>(content[i]) < 0x10;
  return all_small[0] != all_small[1];
}

// How an editor has made other bytes of a text than plain UTF-8 has. Nothing for random bytes.
std::optional<Bytes> oddity_of(Bytes content, Bytes decoded) {
  if (is_bare_utf16(content)) return "as UTF-16 without a byte order mark";
  if (std::ranges::any_of(decoded, [](char letter) { return !is_plain(letter) && (letter & 0x80) == 0; }))
    return std::nullopt;
  const size_t plain_letters = std::ranges::count_if(decoded, is_plain);
  if (!is_utf8(decoded)) {
    const size_t legacy_letters = std::ranges::count_if(decoded, is_legacy_letter);
    if (4 * std::max(plain_letters, legacy_letters) < 3 * decoded.size()) return std::nullopt;
    return "in an encoding that isn't UTF-8";
  }
  if (content.starts_with("\xef\xbb\xbf")) return "with a byte order mark";
  // Nearly any bytes pass for UTF-16.
  if (content != decoded) return plain_letters > 0 ? std::optional<Bytes>("as UTF-16") : std::nullopt;
  if (boost::algorithm::trim_copy(std::string(content)).find("\r\n") == Bytes::npos) return std::nullopt;
  return "with Windows line ends";
}

Result<Secrets> parse_as_saved(const std::string& content, OddText odd_text) {
  const std::string decoded = as_utf8(content);
  // Random bytes are a secret too, and none of them may be changed.
  if (!std::ranges::all_of(decoded, is_plain)) {
    if (const auto oddity = oddity_of(content, decoded); oddity && odd_text == OddText::kRefuse) {
      return Failure{
          text("it was saved ", *oddity,
               ", which makes it another secret. Save it as plain UTF-8 with Unix line ends. If a "
               "cluster has its keys from this very file, keep them with `metalog secret FILE --add`")};
    }
    return Secrets::parse(content);
  }
  // Others have these, so they must never pass for a secret.
  if (decoded.starts_with(kTokenPrefix)) return Failure{"it holds a token, and not the cluster's secret"};
  if (decoded.starts_with("-----BEGIN CERTIFICATE-----")) {
    return Failure{"it holds a certificate, which is public, and not the cluster's secret"};
  }
  return Secrets::parse(boost::algorithm::replace_all_copy(decoded, "\r\n", "\n"));
}

}  // namespace

Result<Secrets> read_secrets(const std::string& path, OddText odd_text) {
  std::ifstream file(path, std::ios::binary);
  std::string content(4 * kKiB, '\0');
  if (file) file.read(content.data(), static_cast<std::streamsize>(content.size()));
  if (!file.is_open() || file.bad()) return system_failure("can't read the secret " + path);
  if (!file.eof()) return Failure{path + " is too large to be a secret (`metalog secret` makes one)"};
  content.resize(file.gcount());
  Result<Secrets> secrets = parse_as_saved(content, odd_text);
  if (!secrets) return Failure{path + ": " + secrets.failure().message};
  return secrets;
}

SecretWatch::SecretWatch(std::string path, std::string node, Security& security)
    : path_(std::move(path)), node_(std::move(node)), security_(security) {
  std::error_code ignored;
  is_pipe_ = std::filesystem::is_other(path_, ignored);
}

void SecretWatch::look() {
  if (is_pipe_) return;
  const Status taken = take_up();
  const std::string problem = taken ? "" : taken.failure().message;
  if (std::exchange(problem_, problem) != problem && !taken) {
    log_line(Severity::kWarning, node_, "keeping its secrets: " + problem);
  }
}

Status SecretWatch::take_up() {
  const Result<Secrets> found = read_secrets(path_);
  if (!found) return found.failure();
  const Secrets held = security_.secrets();
  if (*found == held) return {};
  // It may be another cluster's file, or half of one. Taking it up would cut this node off.
  if (std::ranges::none_of(found->all(), [&](const Secret& secret) { return held.accepts(secret); })) {
    return Failure{path_ + " has none of them. Change a running cluster's with `metalog secret FILE --add`"};
  }
  security_.change(*found);
  log_line(Severity::kInfo, node_, text("took up the secrets with the fingerprint ", found->fingerprint()));
  return {};
}

}  // namespace metalog

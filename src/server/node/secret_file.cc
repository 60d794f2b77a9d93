#include "server/node/secret_file.h"

#include <algorithm>
#include <boost/algorithm/string/replace.hpp>
#include <filesystem>
#include <fstream>

#include "common/base/text.h"
#include "server/node/files.h"
#include "server/runtime/logging.h"
#include "server/runtime/system.h"

namespace metalog {
namespace {

bool is_printable(Bytes decoded) {
  return std::ranges::all_of(decoded, [](char letter) {
    return (letter >= ' ' && letter <= '~') || letter == '\n' || letter == '\r' || letter == '\t';
  });
}

Result<Secrets> parse_text(Bytes content) {
  const std::string decoded = as_utf8(content);
  if (!is_printable(decoded)) {
    return Failure{
        "a secret must be printable ASCII, and this has other letters or random bytes, or is UTF-16 without "
        "a byte order mark. If an editor has saved it, copy the original again. If a cluster has its keys "
        "from this very file, keep them with `metalog secret FILE --convert`"};
  }
  // Others have these, so they must never pass for a secret.
  if (decoded.starts_with(kTokenPrefix)) return Failure{"it holds a token, and not the cluster's secret"};
  if (decoded.starts_with("-----BEGIN CERTIFICATE-----")) {
    return Failure{"it holds a certificate, which is public, and not the cluster's secret"};
  }
  return Secrets::parse(boost::algorithm::replace_all_copy(decoded, "\r\n", "\n"));
}

Result<Secrets> parse_any_bytes(Bytes content) {
  return is_printable(as_utf8(content)) ? parse_text(content) : Secrets::parse(content);
}

Result<Secrets> read_with(Result<Secrets> (*parse)(Bytes), const std::string& path) {
  std::ifstream file(path, std::ios::binary);
  std::string content(4 * kKiB, '\0');
  if (file) file.read(content.data(), static_cast<std::streamsize>(content.size()));
  if (!file.is_open() || file.bad()) return system_failure("can't read the secret " + path);
  if (!file.eof()) return Failure{path + " is too large to be a secret (`metalog secret` makes one)"};
  content.resize(file.gcount());
  Result<Secrets> secrets = parse(content);
  if (!secrets) return Failure{path + ": " + secrets.failure().message};
  return secrets;
}

}  // namespace

Result<Secrets> read_secrets(const std::string& path) { return read_with(parse_text, path); }

Result<Secrets> read_secrets_to_convert(const std::string& path) { return read_with(parse_any_bytes, path); }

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

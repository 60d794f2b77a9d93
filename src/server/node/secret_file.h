// The file with a cluster's secrets, and how a running node follows it.
#pragma once

#include "common/security/security.h"

namespace metalog {

// The file must be printable ASCII. An editor's byte order mark, UTF-16 or line ends don't make it another
// secret.
Result<Secrets> read_secrets(const std::string& path);
// It takes any other file's bytes as they are, as releases up to 0.3.0 did.
Result<Secrets> read_secrets_to_convert(const std::string& path);

class SecretWatch {
 public:
  // `node` names the source of its log lines.
  SecretWatch(std::string path, std::string node, Security& security);

  // Takes up what the file holds now. If that can't be done, it says why, once, and changes nothing.
  void look();

 private:
  Status take_up();

  const std::string path_;
  const std::string node_;
  Security& security_;
  bool is_pipe_ = false;  // A pipe gives its content only once.
  std::string problem_;
};

}  // namespace metalog

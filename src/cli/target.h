// The options by which a client command finds its cluster.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "cli/commands.h"
#include "metalog/client.h"

namespace metalog::cli {

class Target {
 public:
  // Adds --dir, --endpoint, --token, --ca and --timeout. This object must outlive the parsing.
  void add_options(CLI::App& command);

  // The folder of the local cluster that is meant. Empty if endpoints were given instead.
  std::string local_dir() const;
  client::Milliseconds timeout() const {
    return client::Milliseconds(static_cast<int64_t>(timeout_seconds_ * 1000));
  }
  Result<client::Options> options() const;
  // Calls `action` with a client of the cluster.
  Status with_client(const std::function<Status(client::Client&)>& action) const;

 private:
  std::vector<std::string> named_endpoints() const;

  std::string dir_;
  std::vector<std::string> endpoints_;
  std::optional<std::string> token_;
  std::optional<std::string> ca_file_;
  double timeout_seconds_ = 10;
};

Failure failure_of(const client::Error& error);

}  // namespace metalog::cli

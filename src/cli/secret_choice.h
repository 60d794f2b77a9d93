// The flags by which a command that joins the cluster as a node overrides the configuration's secret.
#pragma once

#include "cli/validators.h"

namespace metalog::cli {

class SecretChoice {
 public:
  // This object must outlive the parsing.
  void add_to(CLI::App& command) {
    auto* file =
        command.add_option("--secret-file", file_, "The cluster's secret, in place of cluster.secret_file")
            ->check(no_url());
    command.add_flag("--insecure", insecure_, "For nodes that run with --insecure")->excludes(file);
  }

  void apply(std::string& secret_file) const {
    if (!file_.empty() || insecure_) secret_file = file_;
  }

 private:
  std::string file_;
  bool insecure_ = false;
};

}  // namespace metalog::cli

// Finds the tags that are held for their signals, and whose workflows nobody has started. No table has them:
// a release, which is how one goes, makes no note.
#pragma once

#include "server/workflows/log.h"

namespace metalog::dispatcher {

class UnstartedSearch {
 public:
  // `is_started` spares it the reads for those that are known to be.
  UnstartedSearch(Log& log, std::string prefix, std::function<bool(const std::string&)> is_started,
                  Callback<std::vector<std::string>> done);

 private:
  void list();
  void check(const std::string& tag);
  void check_input(const std::string& tag);
  // A tag that is trimmed or erased has none, and that is no error.
  bool has_page(const Reply<client::Page>& page);
  void end_check();
  void go_on();

  Log& log_;
  const std::string prefix_;
  const std::function<bool(const std::string&)> is_started_;
  const Callback<std::vector<std::string>> done_;
  std::string cursor_;
  std::vector<std::string> unchecked_;
  size_t checking_ = 0;
  std::optional<client::Error> error_;
  std::vector<std::string> found_;
};

}  // namespace metalog::dispatcher

#include "cli/streams.h"

#include <cstdio>
#include <system_error>

#include "client/json/answers.h"
#include "common/base/text.h"
#include "common/wire/record.h"

namespace metalog::cli {

Status print(const std::string& output) {
  if (std::fwrite(output.data(), 1, output.size(), stdout) == output.size() && std::fflush(stdout) == 0)
    return {};
  return Failure{"cannot write to standard output: " + std::generic_category().message(errno), errno};
}

Status print_outcome(const std::string& line) {
  Status printed = print(line);
  if (printed) return printed;
  return Failure{text(printed.failure().message, "; the command succeeded, with the answer ",
                      line.substr(0, line.size() - 1), client::kDoubt)};
}

void append_escaped(std::string& out, std::string_view bytes) {
  std::string quoted;
  json::append_string(quoted, bytes);
  for (size_t i = 1; i + 1 < quoted.size(); ++i) {
    if (quoted[i] == '\\' && quoted[++i] != '"') out += '\\';
    out += quoted[i];
  }
}

Result<std::string> data_from_standard_input() {
  std::string data(kMaxDataBytes + 1, '\0');
  data.resize(std::fread(data.data(), 1, data.size(), stdin));
  if (std::ferror(stdin) != 0)
    return Failure{"cannot read standard input: " + std::generic_category().message(errno)};
  if (data.size() > kMaxDataBytes) {
    return Failure{text("too_large: the data has more bytes than the limit of ", kMaxDataBytes)};
  }
  return data;
}

}  // namespace metalog::cli

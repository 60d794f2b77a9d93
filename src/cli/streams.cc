#include "cli/streams.h"

#include <boost/algorithm/hex.hpp>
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
  append_json_line(quoted, json::quoted(bytes));
  for (size_t i = 1; i + 1 < quoted.size(); ++i) {
    if (quoted[i] == '\\' && quoted[++i] != '"') out += '\\';
    out += quoted[i];
  }
}

// JSON has C0 controls only between its tokens, as white space. It leaves DEL and the C1 controls alone in
// its strings, and terminals obey those too.
void append_json_line(std::string& out, std::string_view json) {
  for (size_t i = 0; i < json.size(); ++i) {
    const bool is_c1 = json[i] == '\xc2' && i + 1 < json.size() && static_cast<uint8_t>(json[i + 1]) < 0xa0;
    if (is_c1 || json[i] == '\x7f') {
      i += is_c1 ? 1 : 0;
      out += "\\u00" + boost::algorithm::hex_lower(std::string(1, json[i]));
    } else {
      out += static_cast<uint8_t>(json[i]) < ' ' ? ' ' : json[i];
    }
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

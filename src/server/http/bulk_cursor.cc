#include "server/http/bulk_cursor.h"

#include "client/json/answers.h"
#include "common/base/json_view.h"
#include "common/base/text.h"

namespace metalog::http {

using client::ErrorCode;

// No workflow's ID has the dispatchers' prefix.
BulkCursor BulkCursor::parse(Bytes cursor) {
  if (!wire::is_dispatchers(cursor)) return {std::string(cursor)};
  const auto fields = json::View::of(cursor.substr(wire::kDispatchersPrefix.size()));
  BulkCursor parsed{.after = fields["after"].text(),
                    .unreached = fields["unreached"].count(),
                    .example = fields["example"].text()};
  for (const ErrorCode code : {ErrorCode::kTrimmed, ErrorCode::kForbidden}) {
    if (fields["code"].count() == static_cast<uint64_t>(code)) parsed.code = code;
  }
  return parsed;
}

std::string BulkCursor::spelling() const {
  if (unreached == 0) return after;
  return text(wire::kDispatchersPrefix, R"({"after":)", json::quoted(after), R"(,"unreached":)", unreached,
              R"(,"code":)", static_cast<int>(code), R"(,"example":)", json::quoted(example), '}');
}

void BulkCursor::advance(const dispatcher::Rows& page) {
  after = page.cursor;
  if (unreached == 0 && !page.unreached.empty()) {
    const auto& [id, error] = *page.unreached.begin();
    code = error.code;
    example = text(id, ": ", error.message);
  }
  unreached += page.unreached.size();
}

client::Error BulkCursor::error() const {
  return {
      .code = code,
      .outcome = client::Outcome::kUnknown,
      .message = text("the call has reached all matching workflows but ", unreached, ", such as ", example)};
}

}  // namespace metalog::http

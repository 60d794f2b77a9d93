#include "server/http/paging.h"

#include "server/runtime/system.h"

namespace metalog::http {

using client::Page;
using client::Reply;

void read_page(client::Session& session, const client::Read& read, const client::Callback<Page>& done) {
  const bool may_go_on = read.upto && read.after < *read.upto && (read.backward || read.after > 0);
  if (!may_go_on || read.tag.empty() || !read.id.empty() || read.limit == 0) return session.read(read, done);
  // The last record of the page before, and the lowest number that the newest record of that tag can have
  // had.
  const uint64_t anchor = read.backward ? *read.upto + 1 : read.after;
  const uint64_t least_newest = read.backward ? anchor : anchor + 1;
  const Time deadline = monotonic_now() + read.timeout.value_or(client::Options().timeout);
  const auto left = [deadline] {
    return std::chrono::ceil<client::Milliseconds>(deadline - monotonic_now());
  };
  session.read(read, [=, &session, tag = std::string(read.tag)](const Reply<Page>& page) {
    if (!page || !page->empty()) return done(page);
    session.date({{}, left()}, [=, &session, empty = page->owned()](const Reply<client::Date>& date) {
      if (!date) return done(date.error());
      if (date->forgotten_before <= least_newest || date->forgotten_at < empty.upto) return done(empty);
      client::Read earlier = client::Read::latest(tag);
      earlier.upto = anchor;
      earlier.timeout = left();
      session.read(earlier, [done, empty, before = date->forgotten_before](const Reply<Page>& found) {
        // A tag with a record or a marker there hasn't been forgotten.
        if (found ? !found->empty() : found.error().code == client::ErrorCode::kTrimmed) return done(empty);
        if (!found) return done(found);
        done(client::Error{.code = client::ErrorCode::kTrimmed,
                           .seq = before,
                           .message = "tags have been forgotten since this snapshot, and this may be one"});
      });
    });
  });
}

}  // namespace metalog::http

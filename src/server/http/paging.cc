#include "server/http/paging.h"

#include "server/runtime/system.h"

namespace metalog::http {

using client::Page;
using client::Reply;

void read_page(client::Session& session, client::Read read, const client::Callback<Page>& done) {
  read.follows = read.wait > 0ms && read.after > 0;
  const bool may_go_on = read.upto && read.after < *read.upto && (read.backward || read.after > 0);
  if (!may_go_on || read.tag.empty() || !read.id.empty() || read.limit == 0) return session.read(read, done);
  // If a page came before, the tag had a record past this.
  const uint64_t after = read.backward ? *read.upto : read.after;
  const Time deadline = monotonic_now() + read.timeout.value_or(client::Options().timeout);
  session.read(read, [=, &session, tag = std::string(read.tag), upto = read.upto](const Reply<Page>& page) {
    if (!page || !page->empty()) return done(page);
    const auto left = std::chrono::ceil<client::Milliseconds>(deadline - monotonic_now());
    session.read({.tag = tag, .after = after, .upto = upto, .limit = 0, .timeout = left, .follows = true},
                 [done, empty = page->owned()](const Reply<Page>& found) { done(found ? empty : found); });
  });
}

}  // namespace metalog::http

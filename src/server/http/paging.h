// Keeps a caller who pages through a tag, or follows it, from overlooking a forgetting between two pages.
#pragma once

#include "metalog/session.h"

namespace metalog::http {

// As `session.read`. Nothing says whether a request goes on from an earlier page. So one that could is taken
// to follow its tag: if it waits, or if its page of a snapshot is empty.
void read_page(client::Session& session, client::Read read, const client::Callback<client::Page>& done);

}  // namespace metalog::http

// Keeps a caller who pages through a tag from taking a forgetting between two pages for the history's end.
#pragma once

#include "metalog/session.h"

namespace metalog::http {

// As `session.read`. Nothing says whether a request goes on from an earlier page. So an empty page of a
// snapshot is `trimmed` if it could, and the tag may have been forgotten since that snapshot.
void read_page(client::Session& session, const client::Read& read,
               const client::Callback<client::Page>& done);

}  // namespace metalog::http

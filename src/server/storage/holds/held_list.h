// Answers fetches for the list of a shard's held tags.
//
// A page takes thousands of lookups, and on a busy loop some always wait for the disk. If it were begun again
// after each load, it would fill every turn, and might never end. So a page that waits is kept.
#pragma once

#include <list>

#include "common/wire/shard.h"
#include "server/storage/holds/name_stems.h"
#include "server/storage/reads/tag_history.h"

namespace metalog::storage {

class HeldList {
 public:
  HeldList(const Context& context, TagHistory& history);
  ~HeldList();

  // `fetch.tag` is the cursor, and `fetch.id` the prefix. Puts a wire::HeldPage in `page`, whose cursor is a
  // TagKey. If the reply has a `cut_at`, the page's last tag is the cursor, and its count goes on after that.
  // A `backward` fetch lists the tags that nobody holds, that have no record past `upto`, and that aren't
  // forgotten. The reply's coverage is set back to what it was when the page was begun.
  // Any other with an `upto` is of the quotas' census. If that `follows`, it may get a name's stem in place
  // of the name, and no tag that counts toward no quota. The reply's `id_seq` is then one more than the
  // version of the quotas that it went by.
  Lookup answer(const wire::Fetch& fetch, Buffer& page, wire::FetchReply& reply);

 private:
  struct Scan;
  class Page;

  // Puts the one for this fetch last.
  Lookup find_scan(const wire::Fetch& fetch);

  const Context& context_;
  TagHistory& history_;
  NameStems stems_;
  std::list<Scan> scans_;
  std::list<Page> waiting_;  // The one that was asked for last comes last.
};

}  // namespace metalog::storage

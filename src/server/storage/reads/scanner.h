// Makes the answer to a fetch of all a shard's records in a range, for a scan of the whole log.
#pragma once

#include "common/wire/shard.h"
#include "server/storage/reads/tag_history.h"

namespace metalog::storage {

class Scanner {
 public:
  Scanner(Context& context, TagHistory& history) : context_(context), history_(history) {}

  // As Answerer::answer. The records go to `items`.
  Lookup answer(const wire::Fetch& fetch, SeqNum snapshot, bool may_load, Buffer& items,
                wire::FetchReply& reply);

 private:
  struct Listed {
    Bytes record;  // Empty if it isn't selected.
    bool continues = false;
    bool erased = false;
  };

  Lookup find_rows(const wire::Fetch& fetch, SeqNum snapshot);
  // Reads the first rows into `stored_`. All the reads start before any is waited for.
  Lookup read_rows(const wire::Fetch& fetch, bool may_load);
  // Fills `row_`. False if the entries are damaged.
  [[nodiscard]] bool parse_row(const Posting& posting, const wire::Fetch& fetch, Bytes entries);
  bool selects(const wire::Fetch& fetch, const RecordView& record) const;
  // False if the answer is full before the row's end. `reached` is the position behind the last record.
  [[nodiscard]] bool add_row(const Posting& posting, const wire::Fetch& fetch, SeqNum snapshot, Buffer& items,
                             SeqNum& reached);
  void read_ahead(const wire::Fetch& fetch, SeqNum snapshot);

  Context& context_;
  TagHistory& history_;
  SeqNum scanned_upto_;
  std::vector<Posting> postings_;
  std::vector<Posting> straddling_;
  std::vector<Bytes> stored_;
  std::vector<Listed> row_;
};

}  // namespace metalog::storage

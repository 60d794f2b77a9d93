#include "common/base/json_view.h"
#include "server/workflows/base/fan_out.h"
#include "server/workflows/lists/query.h"
#include "server/workflows/roster/roster.h"
#include "server/workflows/tables/outcome_index.h"
#include "server/workflows/tables/saved_table.h"

namespace metalog::dispatcher {
namespace {

constexpr size_t kMostRecords = 200'000;
constexpr size_t kLeastPageRecords = 16;
constexpr size_t kMostPageRecords = 4096;
// A cursor begins so if its number is a note's, so that all pages of a list read the same tags.
constexpr Bytes kInNotes = "0";

// Merges the tags by sequence number, so one number is the cursor for them all.
class EndedSearch : public std::enable_shared_from_this<EndedSearch> {
 public:
  EndedSearch(Log& log, const wire::Partitions& layout, const Query& query, Callback<Candidates> done)
      : log_(log), query_(query), labels_(hashes_of(query.labels, layout.hasher)), done_(std::move(done)) {
    for (const std::string& tag : layout.note_tags) {
      if (!tag.empty()) sources_.push_back({tag});
    }
  }

  void begin() {
    // Most workflows complete, so their results are dense enough among the notes.
    if (labels_[0] == 0 && query_.wants(Outcome::kCompleted)) return search(false);
    if (!query_.cursor.empty()) return search(!query_.cursor.starts_with(kInNotes));
    // Only dispatchers write the index. A trim may take their beats, but not their tables.
    read_latest(kRosterTag, [this](const std::optional<client::Record>& last) {
      if (const auto beat = last ? Beat::parse(*last) : std::nullopt) return search(!beat->members.empty());
      read_latest(table_tag_for(sources_[0].tag), [this](const auto& piece) { search(piece.has_value()); });
    });
  }

 private:
  void read_latest(Bytes tag, const std::function<void(const std::optional<client::Record>&)>& next) {
    log_.read(client::Read::latest(tag), [self = shared_from_this(), next](const Reply<client::Page>& page) {
      if (!page && page.error().code != ErrorCode::kTrimmed) return self->done_(page.error());
      next(page ? page->first() : std::nullopt);
    });
  }

  void search(bool in_index) {
    reads_index_ = in_index;
    if (in_index) sources_.clear();
    for (const Outcome outcome : kOutcomes) {
      if (in_index && query_.wants(outcome)) sources_.push_back({index_tag_for(outcome, labels_[0])});
    }
    log_.read(client::Read::tail(), [self = shared_from_this()](const Reply<client::Page>& tail) {
      if (!tail) return self->done_(tail.error());
      Bytes cursor = self->query_.cursor;
      if (cursor.size() > 1 && cursor.starts_with(kInNotes)) cursor.remove_prefix(1);
      for (Source& source : self->sources_)
        source.upto = cursor.empty() ? tail->upto : std::min(tail->upto, json::View::of(cursor).count());
      self->read_all(4 * self->query_.limit / self->sources_.size());
    });
  }

  // Its records in (after, upto] are unread.
  struct Source {
    std::string tag;
    uint64_t after = 0;
    uint64_t upto = 0;
  };

  void read_all(size_t records) {
    records = std::clamp(records, kLeastPageRecords, kMostPageRecords);
    const auto self = shared_from_this();
    FanOut::run(
        sources_.size(),
        [=](size_t index, const FanOut::Finish& finish) {
          self->read(self->sources_[index], records, finish);
        },
        [=](const std::optional<client::Error>& error) {
          error ? self->done_(*error) : self->conclude(records);
        });
  }

  void read(Source& source, uint32_t records, const FanOut::Finish& finish) {
    if (source.upto <= source.after) return finish({});
    log_.read(
        {.tag = source.tag, .after = source.after, .upto = source.upto, .limit = records, .backward = true},
        [this, &source, finish](const Reply<client::Page>& page) {
          if (page) {
            for (const client::Record& record : *page) take(record);
            source.upto = page->more ? page->next : 0;
          } else if (page.error().code == ErrorCode::kTrimmed && page.error().seq > source.after + 1) {
            source.after = page.error().seq - 1;
          } else {
            return finish(page.error());
          }
          finish({});
        });
  }

  void take(const client::Record& record) {
    // Large notes count as many.
    records_ += 1 + record.data.size() / kKiB;
    if (record.time_ms > query_.idle_since_ms) return;
    std::optional<IndexEntry> entry;
    if (reads_index_) {
      entry = IndexEntry::parse(record);
    } else if (record.id == wire::kResultId && record.data != kLostResult &&
               query_.wants(outcome_of(record.data))) {
      entry = {std::string(record.tag), record.seq};
    }
    if (!entry || !query_.wants_id(entry->id) || (reads_index_ && !has_all(entry->labels, labels_))) return;
    newest_[record.seq] = {entry->id, entry->result_seq};
    if (newest_.size() > query_.limit) newest_.erase(std::prev(newest_.end()));
  }

  void conclude(size_t records) {
    uint64_t unread = 0;
    for (const Source& source : sources_)
      unread = std::max(unread, source.upto > source.after ? source.upto : 0);
    const bool is_full = newest_.size() == query_.limit && newest_.rbegin()->first > unread;
    if (!is_full && unread != 0 && records_ < kMostRecords) return read_all(4 * records);
    if (is_full) unread = newest_.rbegin()->first - 1;
    Candidates page{.cursor = unread == 0 ? "" : text(reads_index_ ? "" : kInNotes, unread),
                    .idle_since_ms = query_.idle_since_ms,
                    .are_by_label = reads_index_};
    for (const auto& [seq, candidate] : newest_) {
      if (seq > unread) page.found.push_back(candidate);
    }
    done_(page);
  }

  Log& log_;
  const Query query_;
  const LabelHashes labels_;
  const Callback<Candidates> done_;
  std::vector<Source> sources_;
  bool reads_index_ = false;
  std::map<uint64_t, Candidates::Candidate, std::greater<>> newest_;
  size_t records_ = 0;
};

}  // namespace

void search_ended(Log& log, const wire::Partitions& layout, const Query& query, Callback<Candidates> done) {
  std::make_shared<EndedSearch>(log, layout, query, std::move(done))->begin();
}

}  // namespace metalog::dispatcher

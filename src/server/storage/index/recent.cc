#include "server/storage/index/recent.h"

namespace metalog::tag_index {
namespace {

// With the spare. That keeps 1.75 to 2.75 tables of postings, which outlasts most workflows.
constexpr size_t kTables = 3;

}  // namespace

Recent::Recent(Disk& disk, size_t table_postings) : disk_(disk), table_postings_(table_postings) {
  open_table();
  tables_.front().table->touch_slots();
}

void Recent::open_table() {
  const uint64_t generation = tables_.empty() ? 1 : tables_.front().generation + 1;
  auto table = spare_ ? std::move(spare_) : std::make_shared<Table>(table_postings_);
  tables_.insert(tables_.begin(), {std::move(table), generation});
}

bool Recent::wants_checkpoint() const {
  return active().filled_to(4) || (tables_.size() > 1 && tables_[1].frozen < tables_[1].table->size());
}

bool Recent::congested() const {
  return tables_.size() > kTables && tables_[kTables].written < tables_[kTables].table->size();
}

uint64_t Recent::unwritten_postings() const {
  uint64_t postings = 0;
  for (const Kept& held : tables_) postings += held.table->size() - held.written;
  return postings;
}

std::vector<Slice> Recent::freeze() {
  // Closing it now makes one file of it, instead of a large one and a scrap.
  if (active().filled_to(4)) open_table();
  std::vector<Slice> slices;
  for (Kept& held : tables_) {
    const uint32_t size = held.table->size();
    CHECK(held.written == held.frozen && held.frozen <= size);  // One checkpoint runs at a time.
    if (held.frozen < size)
      slices.push_back({held.table, held.generation, held.frozen, size, held.table->tags()});
    held.frozen = size;
  }
  std::ranges::reverse(slices);
  return slices;
}

void Recent::mark_written() {
  for (Kept& held : tables_) held.written = held.frozen;
}

void Recent::poll() {
  const size_t keep = active().filled_to(3) ? kTables - 1 : kTables;
  while (tables_.size() > keep && tables_.back().written == tables_.back().table->size()) {
    std::shared_ptr<Table> old = std::move(tables_.back().table);
    tables_.pop_back();
    if (spare_ || preparing_) {
      disk_.start_job([old = std::move(old)]() mutable { old.reset(); }, [] {});
    } else {
      prepare_spare(old);
    }
  }
  // Fresh memory takes far longer to make ready than a used table, so that begins sooner.
  const bool spare_due = active().filled_to(tables_.size() < kTables ? 2 : 3);
  if (spare_due && !spare_ && !preparing_) prepare_spare(std::make_shared<Table>(table_postings_));
}

void Recent::prepare_spare(const std::shared_ptr<Table>& table) {
  preparing_ = true;
  disk_.start_job([table, tags = 2 * active().tags()] { table->prepare(tags); },
                  [this, table] {
                    preparing_ = false;
                    spare_ = table;
                  });
}

}  // namespace metalog::tag_index

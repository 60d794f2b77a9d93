#include "server/workflows/tables/saved_table.h"

#include "common/wire/table_piece.h"
#include "common/wire/workflow.h"
#include "server/workflows/history/notes.h"
#include "server/workflows/history/traits.h"

namespace metalog::dispatcher {
namespace {

using namespace table_piece;

// A piece can't know its own sequence number.
constexpr uint64_t kThisPiece = UINT64_MAX;

using Row = Parts<RowStart, RowEnd>;

PieceHeader header_naming(const SavedTable& newest, ClusterVersion cluster) {
  return {{cluster >= kThirdClusterVersion ? kVersionWithDepartures : kVersion, newest.as_of, newest.first,
           newest.last},
          {newest.erasures, newest.is_whole}};
}

// Earlier releases let any client append here. A table can be made anew, so what is no piece names none.
SavedTable table_named_by(const client::Record& piece) {
  Bytes data = piece.data;
  PieceHeader header;
  if (!piece.id.starts_with(kPiecePrefix) || !take_header(data, header)) return {};
  const auto& [start, end] = header;
  if (start.as_of >= piece.seq || start.first == 0 || start.first > start.last) return {};
  return {start.as_of, std::min(start.first, piece.seq), std::min(start.last, piece.seq), end.erasures,
          end.has_parents};
}

bool are_tags(Bytes packed) {
  for (ShortBytes tag; !packed.empty();) {
    if (!take(packed, tag) || broken_tag_limit(tag)) return false;
  }
  return true;
}

void encode_traits(Buffer& piece, const Table& table, Table::Handle handle) {
  const Workflow& workflow = table.at(handle);
  const LabelHashes labels = table.labels(handle);
  const auto count = static_cast<uint8_t>(std::ranges::find(labels, 0) - labels.begin());
  const LimitWait* limit = table.limit_wait(handle);
  encode(piece, RowTraits{workflow.is_new, workflow.active_s, table.fair_key(handle),
                          limit != nullptr ? std::optional(*limit) : std::nullopt, count});
  for (const uint32_t label : std::span(labels).first(count)) encode(piece, label);
}

bool take_traits(Bytes& piece, Table& table, Table::Handle handle) {
  RowTraits traits;
  LabelHashes labels{};
  if (!take(piece, traits) || traits.labels > labels.size() || (traits.limit && traits.limit->places == 0))
    return false;
  for (uint32_t& label : std::span(labels).first(traits.labels)) {
    if (!take(piece, label)) return false;
  }
  table.at(handle).is_new = traits.is_new;
  table.at(handle).active_s = traits.active_s;
  table.set_fair_key(handle, traits.fair_key);
  table.set_limit_wait(handle, traits.limit);
  table.set_labels(handle, labels);
  return true;
}

}  // namespace

std::string table_tag_for(Bytes note_tag) { return text(note_tag, "/table"); }

void find_saved_table(Log& log, Bytes table_tag,
                      std::function<void(const Reply<SavedTable>&, uint64_t last)> done) {
  log.read(client::Read::latest(table_tag), [done = std::move(done)](const Reply<client::Page>& page) {
    if (!page && page.error().code != ErrorCode::kTrimmed) return done(page.error(), 0);
    const std::optional<client::Record> piece = page ? page->first() : std::nullopt;
    piece ? done(table_named_by(*piece), piece->seq) : done(SavedTable(), 0);
  });
}

bool load_piece(Table& table, Bytes piece, Departures* departures) {
  PieceHeader header;
  if (!take_header(piece, header)) return false;
  while (!piece.empty()) {
    RowStart row;
    RowEnd end;
    if (!take(piece, row) || row.phase > Phase::kSelfRun) return false;
    if (row.phase == Phase::kEnded) {
      if (header.start.version < kVersionWithDepartures || broken_tag_limit(row.id)) return false;
      if (departures != nullptr) departures->add(row.id, row.due_ms);
      continue;
    }
    if (header.start.version > 1 && !take(piece, end)) return false;
    if (broken_tag_limit(row.id) || (wire::is_dispatchers(row.id) && !is_schedule(row.id)) ||
        !are_tags(end.parents))
      return false;
    const Table::Handle handle = table.add(row.id);
    table.set_phase(handle, row.phase);
    if (row.phase == Phase::kSelfRun && (row.due_ms != Workflow::kNoTime || row.wall_due_ms)) return false;
    table.set_timer(handle, row.phase == Phase::kRunning ? Workflow::kNoTime : row.due_ms);
    table.set_wall_timer(handle, row.wall_due_ms.value_or(Workflow::kNoTime));
    table.at(handle).started = uint64_t{end.started_high} << 32 | row.started_low;
    // Earlier releases kept every further tag of a start.
    const Bytes first_parent = end.parents.substr(0, 1 + parent_among(end.parents).size());
    table.set_parents(handle, table.at(handle).started == 0 ? end.parents : first_parent);
    table.at(handle).failures = row.failures;
    if (header.start.version > 2 && !take_traits(piece, table, handle)) return false;
    if (header.start.version < kVersionWithDepartures) continue;
    RowOrigin origin;
    if (!take(piece, origin) || (!origin.version.empty() && broken_version(origin.version))) return false;
    if (!origin.traceparent.empty() && !is_traceparent(origin.traceparent)) return false;
    table.set_version(handle, origin.version);
    table.set_traceparent(handle, origin.traceparent);
  }
  return true;
}

TableSaver::TableSaver(Context& context, const Table& table, const Departures& departures,
                       OutcomeIndex& index, std::string note_tag, uint64_t as_of, uint64_t erasures,
                       std::function<void(bool saved)> done)
    : context_(context),
      table_(table),
      departures_(departures),
      index_(index),
      note_tag_(std::move(note_tag)),
      table_tag_(table_tag_for(note_tag_)),
      done_(std::move(done)),
      own_{as_of, kThisPiece, kThisPiece, erasures} {
  find_saved_table(context_.log, table_tag_,
                   lifetime_.guard([this](const Reply<SavedTable>& found, uint64_t last) {
                     if (!found) return finish(false);
                     // A twin has saved a newer table, and may have released notes that this one would need.
                     if (found->as_of > own_.as_of) return finish(true);
                     previous_ = *found;
                     tag_looks_new_ = last == 0;
                     write_piece(last);
                   }));
}

void TableSaver::write_piece(uint64_t if_last) {
  Buffer piece;
  encode(piece, header_naming(previous_, context_.version));
  const size_t full_bytes = piece.size() + context_.options.piece_bytes;
  if (!add_rows(piece, full_bytes) || !add_departures(piece, full_bytes))
    return append(piece.view(), if_last, false);
  encode_at(piece.data(), header_naming(own_, context_.version));
  // A successor couldn't index the workflows that this table has dropped.
  index_.after_writing(
      lifetime_.guard([=, this, last = std::string(piece.view())] { append(last, if_last, true); }));
}

bool TableSaver::add_rows(Buffer& piece, size_t full_bytes) {
  if (unwritten_) return true;
  auto next = table_.first_from(cursor_);
  for (; next && piece.size() < full_bytes; next = table_.first_from(*next + 1)) {
    const Workflow& workflow = table_.at(*next);
    const uint64_t started = workflow.started;
    encode(piece, Row{{workflow.id(), workflow.phase, workflow.due_ms, static_cast<uint32_t>(started),
                       workflow.failures, table_.wall_timer(*next)},
                      {static_cast<uint16_t>(started >> 32), table_.parents(*next)}});
    encode_traits(piece, table_, *next);
    if (context_.version >= kThirdClusterVersion)
      encode(piece, RowOrigin{table_.version(*next), table_.traceparent(*next)});
  }
  cursor_ = next.value_or(0);
  return !next;
}

bool TableSaver::add_departures(Buffer& piece, size_t full_bytes) {
  if (context_.version < kThirdClusterVersion) return true;
  if (!unwritten_) unwritten_ = departures_.entries();
  for (; !unwritten_->empty() && piece.size() < full_bytes; unwritten_->pop_front())
    encode(piece, RowStart{Bytes(unwritten_->front().id), Phase::kEnded, unwritten_->front().time_ms});
  return unwritten_->empty();
}

void TableSaver::append(Bytes piece, uint64_t if_last, bool complete) {
  context_.log.append_one({.tag = table_tag_,
                           .data = piece,
                           .id = context_.fresh_id(kPiecePrefix),
                           .if_last = if_last,
                           .hold = client::Hold::kHold},
                          lifetime_.guard([this, complete](const Reply<client::Appended>& reply) {
                            on_written(reply, complete);
                          }));
}

void TableSaver::on_written(const Reply<client::Appended>& reply, bool complete) {
  if (!reply && reply.error().code == ErrorCode::kConflict && tag_looks_new_) {
    // If someone has released the tag and it is trimmed, only a conflict tells its last record.
    return find_saved_table(
        context_.log, table_tag_,
        lifetime_.guard([this, trimmed = reply.error().seq](const Reply<SavedTable>& found, uint64_t last) {
          if (!found || last != 0) return finish(false);
          tag_looks_new_ = false;
          cursor_ = 0;
          unwritten_.reset();
          write_piece(trimmed);
        }));
  }
  tag_looks_new_ = false;
  if (!reply) return finish(false);
  own_.first = std::min(own_.first, reply->seq);
  complete ? release() : write_piece(reply->seq);
}

void TableSaver::release() {
  context_.log.release(
      {.tag = table_tag_, .before = own_.first}, lifetime_.guard([this](const Reply<std::string>& pieces) {
        if (!pieces) return finish(false);
        context_.log.release(
            {.tag = note_tag_, .before = own_.as_of + 1},
            lifetime_.guard([this](const Reply<std::string>& notes) { finish(notes.ok()); }));
      }));
}

}  // namespace metalog::dispatcher

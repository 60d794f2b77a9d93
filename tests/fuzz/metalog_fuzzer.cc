// The metalog's snapshots, entries and hints. The input is a snapshot and then pieces that are each tried as
// an entry and as hints. The checksums are added here, since a fuzzer would never find them.
#include "fuzz.h"
#include "server/ordering/hints.h"

namespace metalog::fuzz {
namespace {

constexpr size_t kHashBytes = sizeof(uint64_t);

std::string sealed(Bytes piece, const State& state) {
  std::string entry = std::string(kHashBytes, '\0') + std::string(piece);
  store(entry.data(), hash64(abridged(entry).substr(kHashBytes), state.hash()));
  // A cut's linked records have a checksum of their own.
  entry::Cut cut;
  if (abridged(entry).size() == entry.size() || !decode_cut(entry, cut)) return entry;
  entry = encode_entry(state.hash(), cut);
  entry::Cut again;
  CHECK(decode_cut(entry, again) && again.linked == cut.linked);
  return entry;
}

void query(const State& state, const Hints& hints) {
  (void)state.last_by(state.time_ms() / 2);
  for (ShardId id = 0; id < std::min<ShardId>(state.shard_count(), 8); ++id) {
    CHECK(state.home_of(TagKey{id, id}) < state.shard_count());
    const ShardState& shard = state.shard(id);
    const Offset end = shard.ordered.length;
    const Offset from(end.value - std::min<uint64_t>(end.value, 1000));
    (void)shard.judge({shard.epoch_at(from), end});
    (void)shard.seq_range_of(shard.ordered.numbered);
    (void)state.member_at(shard.primary);
    std::vector<Fingerprint> tags;
    (void)hints.list_tags(id, from, end, tags);
    (void)hints.may_have_tag(id, from, end, 1);
  }
}

}  // namespace

std::vector<std::string> seeds() {
  const Member node{"storage0", Role::kStorage, "host:1", "host"};
  const entry::Boot boot{node.address(), BootId{5}};
  const std::vector<Entry> entries{
      entry::Founding{.members = {node}, .replicas = {{boot.address}, {boot.address}}},
      entry::TermStart{{boot}},
      entry::Registration{boot},
      entry::ShardChanges{{{0, boot}, {1, boot, {boot.address}}}},
      entry::Cut{1000, {{0, 5, 4, 0}, {1, 1, 1, 0}}},
      entry::Cut{9000, {{0, 3, 2, 4}}},
      entry::Cut{9100, {{0, 2, 2, 0}, {1, 1, 1, 0}}, {{0, 7, 2, 1}, {2, 3, 1, 0}}},
      entry::LinksClosed{{{1, SeqNum(9)}}},
      entry::Trim{SeqNum(3), SeqNum(3)},
      entry::Reclaim{},
      entry::Tick{5000, 9500},
      entry::Declaration{boot, {.retention = {1h, kMiB, 2h}, .pins = {{1, {node.name}}}}},
      entry::NewIncarnation{IncarnationId{7}},
      entry::Membership{{node}, {node.address()}}};
  HintBatch hint_batch;
  hint_batch.begin(0, Epoch(1), Offset(0));
  for (Fingerprint tag = 1; tag <= 8; ++tag) {
    hint_batch.add_entry();
    hint_batch.add_tag(tag);
    hint_batch.add_tag(9);
  }
  Buffer hints;
  hint_batch.append_to(hints);

  State state;
  std::string pieces;
  for (const Entry& entry : entries) {
    const std::string bytes = encode_entry(state.hash(), entry);
    CHECK(state.apply(bytes).ok());
    pieces += encoded(bytes.substr(kHashBytes));
  }
  pieces += encoded(hints.view());
  const std::string snapshot = state.snapshot();
  return {encoded(Bytes()) + pieces, encoded(snapshot.substr(0, snapshot.size() - kHashBytes)) + pieces};
}

void run(Bytes input) {
  const Bytes image = take_piece(input);
  Result<State> loaded = State::from_snapshot(std::string(image) + encoded(hash64(image)));
  State state = loaded ? std::move(*loaded) : State();
  Hints hints(state, {.fingerprints = 64, .extras = 8, .spans = 4});
  while (!input.empty()) {
    const Bytes piece = take_piece(input);
    const std::string before = state.snapshot();
    if (!state.apply(sealed(piece, state))) CHECK(state.snapshot() == before);
    hints.add(piece);
    query(state, hints);
  }
  // Entries alone, whatever they are, must make a state that can be saved.
  if (loaded) return;
  const Result<State> again = State::from_snapshot(state.snapshot(), {.newest = ClusterVersion::max()});
  CHECK(again && again->snapshot() == state.snapshot());
}

}  // namespace metalog::fuzz

// A snapshot is a State::Image, State::Additions, the packed erasures, a LinksImage, the version of the tags'
// hash, a list, the IdWindow and the Quotas in the common encoding, and then a u64 checksum. The list is
// empty, except that in format 5 it has each shard's length at the last trim. From the second cluster
// version on, each shard's newcomers, the declared windows, the ReportReceipts, the ObjectTerms and the
// coming forgetting come before the checksum, and from the third on, the WitnessPanel, whether it has a
// name, and the Handover.
#include <algorithm>

#include "server/ordering/state.h"

namespace metalog {
namespace {

// It comes first, except at the first version, so a release can refuse a snapshot that it couldn't parse.
struct VersionImage {
  MetaIndex mark = MetaIndex::max();  // No Image begins with that.
  ClusterVersion version;
};

struct ShardImage {
  Address primary{};
  BootId primary_boot{};
  std::vector<Address> replicas;
  Epoch last_removal;
  Extent ordered;
  std::vector<EpochStart> epochs;
  std::string seq_ranges;  // As `append_seq_range` writes them.
};

// Snapshots of the formats up to 3 lack it.
struct LinksImage {
  SeqNum unlisted_through;
  std::vector<ShardLinks> shards;
};

std::string pack_seq_ranges(const std::deque<SeqRange>& seq_ranges) {
  Buffer out;
  SeqRange last;
  for (const SeqRange& seq_range : seq_ranges) {
    append_seq_range(out, seq_range, last);
    last = seq_range;
  }
  return std::string(out.view());
}

bool unpack_seq_ranges(Bytes in, ShardState& shard) {
  uint64_t total = 0;
  for (SeqRange seq_range; !in.empty(); total += seq_range.count) {
    if (!take_seq_range(in, seq_range)) return false;
    if (seq_range.count == 0 || seq_range.count > shard.ordered.records.value - total) return false;
    shard.seq_ranges.push_back(seq_range);
  }
  for (SeqRange& seq_range : shard.seq_ranges) seq_range.first += shard.ordered.records.value - total;
  return true;
}

}  // namespace

struct State::Image {
  MetaIndex index;
  uint64_t hash = 0;
  uint64_t origin = 0;
  Term term;
  SeqNum tail;
  uint64_t time_ms = 0;
  Timeline timeline;
  uint8_t f = 0;
  std::vector<ShardId> slot_pattern;
  std::vector<Member> members;
  MetaIndex members_index;
  std::vector<Address> draining;
  std::vector<entry::Boot> boots;
  Trims trims;
  Trims unused;
  std::vector<ShardImage> shards;
};

// Snapshots of the formats 1 and 2 end before this.
struct State::Additions {
  std::optional<uint64_t> served_ms;
  Policies policies;
  Incarnations incarnations;
  std::vector<std::vector<TrimPoint>> trim_points;  // By shard.
  Erasures::Image erasures;
};

std::string State::snapshot() const {
  CHECK(keeps_seq_ranges_);
  Image image{index_, hash_,         origin_,  term_,          tail_,     time_ms_, timeline_,
              f_,     slot_pattern_, members_, members_index_, draining_, boots_,   trims_};
  Additions additions{served_ms_, policies_, incarnations_};
  additions.erasures = erasures_.image();
  LinksImage links{unlisted_through_};
  std::vector<std::vector<Address>> newcomers;
  for (const ShardState& shard : shards_) {
    newcomers.push_back(shard.newcomers);
    links.shards.push_back(shard.links);
    additions.trim_points.push_back(shard.trim_points);
    image.shards.push_back({shard.primary, shard.primary_boot, shard.replicas, shard.last_removal,
                            shard.ordered, shard.epochs, pack_seq_ranges(shard.seq_ranges)});
  }
  const std::string version =
      version_ > kFirstClusterVersion ? encoded(VersionImage{.version = version_}) : "";
  const std::string content =
      version + encoded(image) + encoded(additions) + encoded(erasures_.packed()) + encoded(links) +
      encoded(tag_hash_version_) + encoded(std::vector<Offset>()) + encoded(id_window_) + encoded(quotas_) +
      (version_ >= kSecondClusterVersion
           ? encoded(newcomers) + encoded(declared_windows_) + encoded(receipts_) + encoded(object_terms_) +
                 encoded(uint8_t{has_first_versions_records_}) + encoded(coming_forgetting_)
           : "") +
      (version_ >= kThirdClusterVersion ? encoded(panel_) + encoded(uint8_t{is_named_}) + encoded(handover_)
                                        : "");
  return content + encoded(hash64(content));
}

Result<State> State::from_snapshot(Bytes snapshot, const SoftwareRelease& reader) {
  const Failure damaged{"the metalog's snapshot is damaged"};
  if (snapshot.size() < sizeof(uint64_t)) return damaged;
  const Bytes content = snapshot.substr(0, snapshot.size() - sizeof(uint64_t));
  if (load<uint64_t>(snapshot.data() + content.size()) != hash64(content)) return damaged;
  Bytes rest = content;
  VersionImage versioned{.version = kFirstClusterVersion};
  if (rest.starts_with(encoded(versioned.mark)) && !take(rest, versioned)) return damaged;
  if (Status known = reader.check_supports(versioned.version); !known) return known.failure();
  std::optional<Image> image(std::in_place);
  if (!take(rest, *image)) return damaged;
  std::optional<Additions> additions(std::in_place);
  if (!rest.empty() && !take(rest, *additions)) return damaged;
  Bytes packed_erasures;
  if (!rest.empty() && !take(rest, packed_erasures)) return damaged;
  std::optional<LinksImage> links = LinksImage{image->tail};
  if (!rest.empty() && !take(rest, *links)) return damaged;
  // Snapshots of the formats up to 4 end here.
  uint8_t tag_hash_version = kForgeableTagHash;
  if (!rest.empty() && !take(rest, tag_hash_version)) return damaged;
  std::vector<Offset> lengths_at_trim;
  if (!rest.empty() && !take(rest, lengths_at_trim)) return damaged;
  // Snapshots of the format 5 end here.
  IdWindow id_window{.ids_before = std::max(image->trims.forgotten_before(), SeqNum(1))};
  for (const Forgetting& old : image->trims.forgettings) id_window.at_forgettings.push_back(old.before);
  if (!lengths_at_trim.empty()) id_window.past_trims = {{image->trims.before - 1, lengths_at_trim}};
  Quotas quotas;
  if (!rest.empty() && (!take(rest, id_window) || !take(rest, quotas))) return damaged;
  // Snapshots of the first cluster version end here.
  std::vector<std::vector<Address>> newcomers;
  std::vector<entry::WindowDeclaration> declared_windows;
  ReportReceipts receipts;
  ObjectTerms object_terms;
  uint8_t has_first_versions_records = 1;
  SeqNum coming_forgetting;
  if (!rest.empty() && (!take(rest, newcomers) || !take(rest, declared_windows) || !take(rest, receipts) ||
                        !take(rest, object_terms) || !take(rest, has_first_versions_records) ||
                        !take(rest, coming_forgetting)))
    return damaged;
  // Snapshots of the second cluster version end here.
  WitnessPanel panel;
  uint8_t is_named = 0;
  entry::Handover handover;
  if ((!rest.empty() && (!take(rest, panel) || !take(rest, is_named) || !take(rest, handover))) ||
      !rest.empty())
    return damaged;
  if (!std::ranges::is_sorted(quotas.accounts, {}, &QuotaAccount::tenant)) return damaged;
  if (!std::ranges::is_sorted(receipts.kept, {}, &ReportReceipts::Receipt::boot)) return damaged;

  State state;
  if (image->index == MetaIndex(0)) return state;
  if (!state.set_slots(image->slot_pattern, image->shards.size())) return damaged;
  if (!is_tag_hash_version(tag_hash_version)) return damaged;
  state.tag_hash_version_ = tag_hash_version;
  state.version_ = std::max(versioned.version, kFirstClusterVersion);
  state.has_first_versions_records_ = has_first_versions_records != 0;
  state.is_named_ = is_named != 0;
  state.index_ = image->index;
  state.hash_ = image->hash;
  state.origin_ = image->origin;
  state.term_ = image->term;
  state.tail_ = image->tail;
  state.unlisted_through_ = links->unlisted_through;
  state.time_ms_ = image->time_ms;
  state.timeline_ = std::move(image->timeline);
  state.served_ms_ = additions->served_ms;
  state.policies_ = std::move(additions->policies);
  state.incarnations_ = std::move(additions->incarnations);
  if (state.incarnations_.kept.empty())
    state.incarnations_.begin({IncarnationId{state.origin_}, MetaIndex(1), SeqNum()});
  auto erasures = Erasures::from(additions->erasures, packed_erasures,
                                 [&](const TagKey& tag) { return state.home_of(tag); });
  if (!erasures) return damaged;
  state.erasures_ = std::move(*erasures);
  state.f_ = image->f;
  state.members_ = std::move(image->members);
  state.members_index_ = image->members_index;
  state.draining_ = std::move(image->draining);
  for (const entry::Boot& boot : image->boots) state.set_boot(boot);
  state.trims_ = std::move(image->trims);
  state.id_window_ = std::move(id_window);
  state.declared_windows_ = std::move(declared_windows);
  state.object_terms_ = object_terms;
  state.coming_forgetting_ = coming_forgetting;
  state.panel_ = std::move(panel);
  state.handover_ = handover;
  state.quotas_ = std::move(quotas);
  state.receipts_ = std::move(receipts);
  constexpr uint64_t kMostRecords = uint64_t{1} << 63;
  if (!state.trims_are_in_order() || state.tail_ > SeqNum(kMostRecords)) return damaged;
  additions->trim_points.resize(image->shards.size());
  links->shards.resize(image->shards.size());
  newcomers.resize(image->shards.size());
  for (const PastTrim& past : state.id_window_.past_trims) {
    if (past.lengths.size() != image->shards.size() || past.before >= state.trims_.before) return damaged;
  }
  for (ShardImage& shard : image->shards) {
    if (shard.ordered.numbered > shard.ordered.records || shard.ordered.records.value > kMostRecords)
      return damaged;
    state.shards_.push_back({.primary = shard.primary,
                             .primary_boot = shard.primary_boot,
                             .replicas = std::move(shard.replicas),
                             .newcomers = std::move(newcomers[state.shards_.size()]),
                             .last_removal = shard.last_removal,
                             .ordered = shard.ordered,
                             .trim_points = std::move(additions->trim_points[state.shards_.size()]),
                             .links = std::move(links->shards[state.shards_.size()])});
    for (const EpochStart& start : shard.epochs) state.shards_.back().add_epoch(start);
    if (!unpack_seq_ranges(shard.seq_ranges, state.shards_.back())) return damaged;
  }
  return state;
}

}  // namespace metalog

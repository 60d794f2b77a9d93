#include "server/storage/index/memory/chains.h"

namespace metalog::tag_index {
namespace {

// More would leave the processor's cache before they were used.
constexpr size_t kMaxAnnounced = 2048;

uint64_t distance(Number from, Number to) { return to != 0 ? from - to : 0; }

}  // namespace

Chains::Chains(Ring& ring, const Generations& generations, size_t generation_postings)
    : ring_(ring),
      generations_(generations),
      tags_(ring, generation_postings),
      ids_(ring, 2 * generation_postings) {}

void Chains::link_new() {
  std::array<uint64_t, kLinkedAtOnce> hashes;
  const size_t count = ring_.end() - linked_;
  CHECK(count <= hashes.size());
  for (size_t i = 0; i < count; ++i) {
    const Node& node = ring_[linked_ + i];
    hashes[i] = hash_of(node.space, node.tag);
    prefetch_buckets(hashes[i], has_id(node) ? node.id_hash : 0);
  }
  std::array<Number, kLinkedAtOnce> heads;
  for (size_t i = 0; i < count; ++i) heads[i] = prefetch_head(hashes[i]);
  for (size_t i = 0; i < count; ++i) {
    if (heads[i] != 0 && ring_[heads[i]].tag != ring_[linked_ + i].tag)
      prefetch_node(ring_.back(heads[i], ring_[heads[i]].next_tag));
  }
  for (size_t i = 0; i < count; ++i) link(linked_++, hashes[i]);
}

void Chains::link(Number number, uint64_t hash) {
  Node& node = ring_[number];
  Number head = tags_.head(hash);
  const Number previous = tags_.head_for(hash) != 0 ? unlink_newest(node, head) : 0;
  node.previous = distance(number, previous);
  node.next_tag = distance(number, head);
  tags_.set_head(hash, number);

  if (previous == 0) {
    node.birth = birth_of_absent(node.space, node.tag);
  } else {
    // Pending postings are ordered in the order in which they came. Others may fall anywhere among them.
    const Node& before = ring_[previous];
    node.unsorted = before.unsorted || before.was_pending != node.was_pending ||
                    (!node.was_pending && before.seq >= node.seq);
    node.listed = before.listed;
    node.birth = generations_.is_in_memory(before.birth) ? before.birth : 0;
  }

  if (!has_id(node)) return;
  const uint64_t id = request_hash(hash, node.id_hash);
  node.next_id = distance(number, ids_.head(id));
  ids_.set_head(id, number);
}

Number Chains::unlink_newest(const Node& of_tag, Number& head) {
  for (Number at = head, before = 0; at != 0;) {
    const Number next = ring_.back(at, ring_[at].next_tag);
    if (!ring_[at].is_of(of_tag.space, of_tag.tag)) {
      before = std::exchange(at, next);
      continue;
    }
    if (before == 0) {
      head = next;
    } else {
      ring_[before].next_tag = distance(before, next);
    }
    return at;
  }
  return 0;
}

void Chains::announce(Space space, const TagKey& tag, uint32_t id_hash, const PostingRange& range) {
  if (announced_.size() == kMaxAnnounced) return;
  // A page that goes forward begins at the far end of the walk.
  const size_t postings = range.backward || range.limit == 0 ? range.limit : SIZE_MAX;
  announced_.push_back({tag, space, id_hash, hash_of(space, tag), range.after, postings});
}

void Chains::prefetch_announced() {
  for (const Announced& lookup : announced_) prefetch_buckets(lookup.hash, lookup.id_hash);
  for (const Announced& lookup : announced_) {
    if (const Number head = prefetch_head(lookup.hash)) probes_.push_back({head, &lookup});
    const Number with_id = lookup.id_hash != 0 ? ids_.head_for(request_hash(lookup.hash, lookup.id_hash)) : 0;
    if (prefetch_node(with_id)) id_probes_.push_back(with_id);
  }
  while (!probes_.empty() || !walks_.empty()) {
    step_probes();
    step_walks();
  }
  announced_.clear();
  id_probes_.clear();
  if (!records_.empty()) upcoming_(records_);
  records_.clear();
}

void Chains::step_probes() {
  for (Number& at : id_probes_) {
    if (at != 0) prefetch_node(at = ring_.back(at, ring_[at].next_id));
  }
  size_t kept = 0;
  for (const auto [at, lookup] : probes_) {
    const Node& node = ring_[at];
    if (!node.is_of(lookup->space, lookup->tag)) {
      const Number next = ring_.back(at, node.next_tag);
      if (prefetch_node(next)) probes_[kept++] = {next, lookup};
    } else if (lookup->postings > 0) {
      walks_.push_back({at, lookup->after, lookup->postings, longest_walk(node)});
    }
  }
  probes_.resize(kept);
}

void Chains::step_walks() {
  size_t kept = 0;
  for (Walk walk : walks_) {
    const Node& node = ring_[walk.at];
    if (node.is_ordered()) {
      if (node.seq <= walk.after) continue;
      Location& record = records_.emplace_back();
      record.position = node.position;
      record.size_bytes = node.size_bytes;
      if (--walk.postings == 0) continue;
    }
    walk.at = ring_.back(walk.at, node.previous);
    if (--walk.steps > 0 && prefetch_node(walk.at)) walks_[kept++] = walk;
  }
  walks_.resize(kept);
}

uint8_t Chains::birth_of_absent(Space space, const TagKey& tag) const {
  const Unborn& unborn = unborn_[hash_of(space, tag) % kUnbornTags];
  const bool known = unborn.tag == tag && unborn.space == space && unborn.generation >= generations_.oldest();
  return known ? Generations::short_id(unborn.generation) : 0;
}

bool Chains::may_be_cold(Space space, const TagKey& tag, Number newest) const {
  return !generations_.is_in_memory(newest != 0 ? ring_[newest].birth : birth_of_absent(space, tag));
}

void Chains::mark_not_cold(Space space, const TagKey& tag, Number newest) {
  if (newest != 0) {
    ring_[newest].birth = Generations::short_id(generations_.oldest());
  } else {
    unborn_[hash_of(space, tag) % kUnbornTags] = {tag, space, generations_.newest()};
  }
}

}  // namespace metalog::tag_index

// One replica's tag pages. A page keeps a tag's records together, so that a cold fetch takes one disk read in
// place of one for each record. It gives the whole answer or declines. See docs/protocol/pages.md.
#pragma once

#include <memory>

#include "common/wire/shard.h"
#include "server/storage/index/index.h"
#include "server/storage/replica/entry.h"

namespace metalog::storage {

class Answerer;
class ReplicaLog;
struct Context;
enum class Loads : uint8_t;

class Pages {
 public:
  Pages(Context& context, const ReplicaLog& replica_log);
  ~Pages();

  // Whether the tag is cold, so that a look at the index's memory would most likely be in vain.
  bool comes_first(const TagKey& tag) const;
  // As Answerer::answer, whose general path fills the page. Nothing if it declines.
  std::optional<Lookup> answer(const wire::Fetch& fetch, Loads loads, Answerer& answerer,
                               wire::FetchReply& reply);
  // The same from memory alone.
  [[nodiscard]] bool answer_usual(const wire::Fetch& fetch, wire::FetchReply& reply);
  // The general path had to read the disk for this answer, so a page should have its records.
  void adopt(const wire::Fetch& fetch, const wire::FetchReply& reply);
  // The tag's newest settled record, if a page in memory has it. Otherwise zero.
  SeqNum last(const TagKey& tag) const;
  // Whether a part of the tag's page is on its way from the disk. Until it has come, its fetches only wait.
  bool is_loading(const TagKey& tag) const;

  // These are told of all that settles, by a batch that ends at `by`.
  void on_settled(std::span<const TaggedPosting> postings, Offset by);
  void on_link_closed(std::span<const TaggedPosting> postings, Offset by);
  void on_hold_change(const HoldEntry& change, Offset by);

  // Writes, fills and cleans pages. It bounds its own reads, and asks for the turns that it needs.
  void poll();
  // If not, it waits for loads.
  bool is_idle() const;

 private:
  struct Parts;

  const std::unique_ptr<Parts> parts_;
};

}  // namespace metalog::storage

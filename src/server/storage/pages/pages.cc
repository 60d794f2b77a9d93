#include "server/storage/pages/pages.h"

// No page is made yet, so every fetch takes the general path. journal/tag-pages.md has the design.
namespace metalog::storage {

Pages::Pages(Context& /*context*/, const ReplicaLog& /*replica_log*/) {}
Pages::~Pages() = default;

void Pages::prefetch(const TagKey& /*tag*/) const {}
std::optional<Lookup> Pages::answer(const wire::Fetch& /*fetch*/, Loads /*loads*/, Answerer& /*answerer*/,
                                    wire::FetchReply& /*reply*/) {
  return std::nullopt;
}
bool Pages::answer_usual(const wire::Fetch& /*fetch*/, wire::FetchReply& /*reply*/) { return false; }
void Pages::adopt(const wire::Fetch& /*fetch*/, const wire::FetchReply& /*reply*/) {}
SeqNum Pages::last(const TagKey& /*tag*/) const { return {}; }
bool Pages::is_loading(const TagKey& /*tag*/) const { return false; }
void Pages::on_loaded(std::function<void(const TagKey&)> /*listener*/) {}
void Pages::on_settled(std::span<const TaggedPosting> /*postings*/, Offset /*by*/) {}
void Pages::on_link_closed(std::span<const TaggedPosting> /*postings*/, Offset /*by*/) {}
void Pages::on_hold_change(const HoldEntry& /*change*/, Offset /*by*/) {}
void Pages::poll() {}
bool Pages::is_idle() const { return true; }

}  // namespace metalog::storage

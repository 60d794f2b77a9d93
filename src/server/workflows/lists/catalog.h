// Finds the candidates for a listing. It has a copy of every partition's table, which it brings up to date
// for each query and then scans. So it costs nothing between queries, and never delays a dispatcher.
// If a table isn't whole, it goes through the held tags too. Otherwise those can add only the self-run
// workflows of SDKs before 0.5.0, which have no note. A listing's last pages look for them, each in a slice
// of the tags.
#pragma once

#include <unordered_set>

#include "server/workflows/base/fair_queue.h"
#include "server/workflows/base/held_walk.h"
#include "server/workflows/lists/recent_requests.h"
#include "server/workflows/tables/note_reader.h"

namespace metalog::dispatcher {

// Destroy it together with its log, or while it is idle.
class Catalog {
 public:
  // The log must be able to read the dispatchers' tags.
  explicit Catalog(Log& log) : log_(log) {}

  // Queries are served one at a time, and tenants take turns. One that `is_abandoned` at its turn just fails.
  void search(
      uint32_t tenant, Query query, Callback<Candidates> done,
      std::function<bool()> is_abandoned = [] { return false; });
  bool is_idle() const { return !current_; }

 private:
  struct Search {
    uint32_t tenant = 0;
    Query query;
    Callback<Candidates> done;
    std::function<bool()> is_abandoned;
  };

  void begin_next();
  void begin();
  void find_candidates();
  void scan_tables();
  void scan(const NoteReader& reader);
  void walk_held_tags();
  void walk_slice(uint64_t from);
  void finish_slice();
  void check_held(const client::HeldTag& held);
  void check_unnoted(const client::HeldTag& held);
  void check_standing(const std::string& tag);
  bool may_be_on_page(Bytes id) const;
  void put_on_page(Bytes id, uint64_t begun_by, Bytes version);
  void finish_page(const std::optional<client::Error>& error);
  void go_on_to_unnoted();
  void answer(const Reply<Candidates>& reply);
  void finish(const Reply<Candidates>& reply);

  Log& log_;
  wire::Partitions layout_;
  std::deque<NoteReader> readers_;
  FairQueue<Search> waiting_;
  std::map<uint32_t, size_t> searches_;  // By tenant.
  std::optional<Search> current_;
  std::vector<Candidates::Candidate> lowest_;  // A heap of the lowest IDs so far.
  std::optional<HeldWalk> walk_;
  std::unordered_set<uint64_t>
      plain_tags_;  // Hashes of held tags that were no workflows, with their extents.
  Candidates page_;
  std::optional<uint64_t> slice_;                      // Where the one that is being walked begins,
  std::map<uint64_t, Candidates::Candidate> unnoted_;  // and what it has, by the `high` of their keys.
  RecentRequests recent_{log_};
};

}  // namespace metalog::dispatcher

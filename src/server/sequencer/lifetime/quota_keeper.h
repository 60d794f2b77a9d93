// The leader's part in quotas. It sums what the engines report, divides each rate among them, and commits the
// stored bytes.
#pragma once

#include "server/sequencer/lifetime/held_census.h"
#include "server/sequencer/raft/raft.h"

namespace metalog {

// Why it can't be set.
std::optional<std::string> flaw_of(const wire::Quota& quota, const Quotas& quotas);

class QuotaKeeper {
 public:
  QuotaKeeper(Env& env, raft::Raft& raft, const Progress& progress)
      : env_(env), raft_(raft), progress_(progress), ticked_at_(env.now) {}

  std::vector<wire::Allowance> on_report(const wire::UseReport& report);
  // Proposes the bytes of the reports so far.
  void file_reports();
  void on_page(const wire::FetchReply& reply);
  // Each call asks for at most one page of held tags.
  void poll();
  // False if the condition doesn't hold, or can't be shown to.
  [[nodiscard]] bool set(const wire::Quota& quota, std::optional<MetaIndex> if_version);
  wire::QuotaList list() const;
  void describe(Health& health) const;

 private:
  struct Reporter {
    uint64_t number = 0;
    Time heard_at;
  };

  // Counts of calls are averages, in calls a second.
  struct Use {
    double debt = 0;  // Calls that the rate has yet to pay for.
    double calls = 0;
    double demand = 0;                 // With those that were refused.
    std::map<BootId, double> demands;  // Its parts.
    uint64_t rate = 0;                 // `calls` at the last tick.
    uint64_t refused_calls = 0;        // In all.
    uint64_t unfiled_bytes = 0;
  };

  void tick();
  void count_held();

  Env& env_;
  raft::Raft& raft_;
  const Progress& progress_;
  std::map<BootId, Reporter> reporters_;
  std::map<TenantId, Use> uses_;
  std::vector<entry::ReportId> unfiled_reports_;
  // Each tenant's last change between these two versions.
  std::map<std::string, MetaIndex> changes_;
  MetaIndex changes_after_;
  MetaIndex changes_upto_;
  Time ticked_at_;
  HeldCensus::Memory census_memory_;
  std::optional<HeldCensus> census_;
  Time census_at_{};                          // When it began, or when the next may.
  std::pair<SeqNum, MetaIndex> counted_for_;  // The trim point and the quotas' version, at the last census.
};

}  // namespace metalog

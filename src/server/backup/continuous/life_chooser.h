// Claims the place, and then finds the life that the cluster continues, or begins the next. Copiers that do
// so at once agree, since a step and a life's object are created only once.
#pragma once

#include "server/backup/continuous/context.h"
#include "server/backup/continuous/place.h"
#include "server/backup/continuous/task.h"

namespace metalog::backup {

class LifeChooser {
 public:
  struct Choice {
    Life life;
    uint64_t listed_erasures = 0;
    Steps steps;
  };

  LifeChooser(Env& env, const ContinuousOptions& options, Feed& feed, const Shared& shared)
      : env_(env), options_(options), feed_(feed), shared_(shared) {}

  const std::string& problem() const { return task_.problem().empty() ? refusal_ : task_.problem(); }
  // The place isn't this site's.
  bool is_refused() const { return !refusal_.empty(); }
  // That life won't be chosen again.
  void give_up(const Life& life, const std::string& why);
  // After a choice, the next call begins another.
  std::optional<Choice> poll();

 private:
  struct Survey {
    Place place;
    // These are of the newest life.
    std::optional<wire::SeenEntry> newest_point;
    uint64_t listed_erasures = 0;
    std::optional<wire::SeenEntry> listed_at;
    bool has_damaged_page = false;
  };

  static Result<Survey> survey(Bucket& bucket, IncarnationId own_row, std::optional<uint64_t> probe_id,
                               bool makes_place);
  void start_survey();
  std::string refusal_of(const Place& place) const;
  // It surveys anew afterwards, also if another copier has created the object first.
  void create(std::function<Status(Bucket&)> work);
  std::string flaw_of(const Survey& survey) const;
  void begin_life(const Survey& survey);

  Env& env_;
  const ContinuousOptions& options_;
  Feed& feed_;
  const Shared& shared_;
  Task task_{env_};
  const uint64_t probe_id_ = env_.random.next();
  bool has_probed_ = false;
  Time survey_at_{};
  uint64_t compacted_before_survey_ = 0;
  std::optional<Survey> survey_;
  BarrierTicket barrier_ = feed_.request_barrier();
  uint64_t lost_life_ = 0;  // Its ID.
  std::string loss_;
  std::string refusal_;
};

}  // namespace metalog::backup

#include "server/backup/continuous/life_chooser.h"

namespace metalog::backup {
namespace {

uint32_t streams_for(const State& state) {
  uint32_t loops = 0;
  for (const Member& member : state.members()) loops += member.role == Role::kStorage ? member.loops : 0;
  return std::min<uint32_t>({loops, state.shard_count(), wire::kMaxBackupStreams});
}

}  // namespace

void LifeChooser::give_up(const Life& life, const std::string& why) {
  lost_life_ = life.id;
  loss_ = why;
}

std::optional<LifeChooser::Choice> LifeChooser::poll() {
  if (!task_.is_ready() || feed_.passed_barrier() < barrier_ || env_.now < survey_at_) return std::nullopt;
  if (!survey_) {
    start_survey();
    return std::nullopt;
  }
  const Survey survey = *std::exchange(survey_, std::nullopt);
  refusal_ = refusal_of(survey.lives);
  if (!refusal_.empty()) {
    survey_at_ = env_.now + Periods(options_).recheck;
    return std::nullopt;
  }
  const std::string flaw = flaw_of(survey);
  if (flaw.empty()) return Choice{survey.lives.back(), survey.listed_erasures};
  env_.log(survey.lives.empty() ? Severity::kInfo : Severity::kWarning,
           flaw + ", so the backup begins with a full copy");
  begin_life(survey);
  return std::nullopt;
}

Result<LifeChooser::Survey> LifeChooser::survey(Bucket& bucket, std::optional<uint64_t> probe_id) {
  auto lives = read_lives(bucket);
  if (!lives) return lives.failure();
  if (Status sound = probe_id ? probe(bucket, *probe_id) : Status(); !sound) return sound.failure();
  Survey found{std::move(*lives)};
  if (found.lives.empty()) return found;
  const Life& life = found.lives.back();
  found.listed_erasures = life.erasures_before;
  const Result<uint64_t> first = newest_in(bucket, life.erasures_folder());
  if (!first) return first.failure();
  if (*first == 0) return found;
  const Result<ErasurePage> page = read_page(bucket, life, *first);
  found.has_damaged_page = !page && page.failure().error_number == EBADMSG;
  if (found.has_damaged_page) return found;
  if (!page) return page.failure();
  found.listed_erasures = page->last();
  found.listed_at = page->written();
  return found;
}

void LifeChooser::start_survey() {
  // Other copiers may list more erasures meanwhile, and the metalog then drops them.
  compacted_before_survey_ = shared_.erasures.compacted();
  task_.start(
      [bucket = options_.bucket, id = has_probed_ ? std::nullopt : std::optional(env_.random.next())] {
        return survey(*bucket, id);
      },
      [this](Survey found) {
        has_probed_ = true;
        survey_ = std::move(found);
        // The State must know all that the bucket's writers knew.
        barrier_ = feed_.request_barrier();
      });
}

// Two clusters that took turns would each delete the other's backup.
std::string LifeChooser::refusal_of(const std::vector<Life>& lives) const {
  const State& state = feed_.state();
  bool has_own = false;
  bool is_newest_own = true;
  for (const Life& life : lives) {
    if (life.is_damaged()) continue;
    if (life.cluster != env_.cluster || life.origin != state.origin())
      return "the backup's place holds that of another cluster, and is left as it is: choose another";
    is_newest_own = life.restore == last_restore_of(state);
    has_own |= is_newest_own;
  }
  if (!has_own || is_newest_own) return "";
  return "a cluster that was restored from this backup has taken its place over: choose another";
}

std::string LifeChooser::flaw_of(const Survey& survey) const {
  const State& state = feed_.state();
  if (survey.lives.empty()) return "there is no backup yet";
  const Life& life = survey.lives.back();
  if (life.is_damaged() || survey.has_damaged_page) return "the backup is damaged";
  if (life.id == lost_life_) return loss_;
  if (life.restore != last_restore_of(state)) return "the cluster has been restored";
  if (!continues(state, life.begun) || !continues(state, survey.listed_at.value_or(life.begun)))
    return "the cluster has gone back behind its backup";
  if (survey.listed_erasures < compacted_before_survey_)
    return "the backup has missed erasures that are no longer listed";
  return "";
}

void LifeChooser::begin_life(const Survey& survey) {
  const State& state = feed_.state();
  const uint64_t compacted = shared_.erasures.compacted();
  const Life life{.number = survey.lives.empty() ? 1 : survey.lives.back().number + 1,
                  .id = env_.random.next() | 1,
                  .cluster = env_.cluster,
                  .origin = state.origin(),
                  .begun = state.newest(),
                  .restore = last_restore_of(state),
                  .streams = streams_for(state),
                  .erasures_before = compacted,
                  .misses_erasures = !survey.lives.empty() && survey.listed_erasures < compacted};
  task_.start(
      [bucket = options_.bucket, life] {
        const Status created = create_life(*bucket, life);
        return created || created.failure().error_number == EEXIST ? Status() : created;
      },
      [](std::monostate) {});
}

}  // namespace metalog::backup

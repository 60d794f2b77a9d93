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
  const Place& place = survey.place;
  const State& state = feed_.state();
  refusal_ = refusal_of(place);
  if (is_refused()) {
    survey_at_ = env_.now + Periods(options_).recheck;
    if (place.is_of(env_.cluster, state.origin()))
      create(
          [steps = place.steps, state](Bucket& bucket) { return object_if_displaced(bucket, steps, state); });
    return std::nullopt;
  }
  if (!place.steps.is_owned_by(state.incarnations().current())) {
    create([place, state](Bucket& bucket) { return claim(bucket, place, state, Claim::Kind::kTaken); });
    return std::nullopt;
  }
  const std::string flaw = flaw_of(survey);
  if (flaw.empty()) return Choice{place.lives.back(), survey.listed_erasures, place.steps};
  env_.log(place.lives.empty() ? Severity::kInfo : Severity::kWarning,
           flaw + ", so the backup begins with a full copy");
  begin_life(survey);
  return std::nullopt;
}

Result<LifeChooser::Survey> LifeChooser::survey(Bucket& bucket, IncarnationId own_row,
                                                std::optional<uint64_t> probe_id, bool makes_place) {
  Result<Place> place = read_place(bucket, {.steps = {.row = own_row}});
  if (!place) return place.failure();
  // A restore couldn't tell which of the two is meant, and no sweep would reach the single one.
  const Result<Stored> single = bucket.get(kManifestName, 1);
  if (single) {
    return Failure{
        "the backup's place holds a single backup, and is left as it is: back up into another, or move "
        "that one's files out"};
  }
  if (single.failure().error_number != ENOENT) return single.failure();
  if (Status made = makes_place ? bucket.make_place() : Status(); !made) return made.failure();
  if (Status sound = probe_id ? probe(bucket, *probe_id) : Status(); !sound) return sound.failure();
  Survey found{std::move(*place)};
  if (found.place.lives.empty()) return found;
  const Life& life = found.place.lives.back();
  const auto newest = life.is_damaged() ? std::optional<State>() : newest_state_of(bucket, life);
  if (!newest) return newest.failure();
  if (*newest) found.newest_point = (*newest)->newest();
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
  // A cluster that has claimed had its place, which an empty mount point must not pass for. A person has just
  // named that of `backup --follow`.
  const bool makes_place = !has_probed_ && (options_.node.empty() || feed_.state().handover().step == 0);
  task_.start([bucket = options_.bucket, row = last_restore_of(feed_.state()), makes_place,
               id = has_probed_ ? std::nullopt
                                : std::optional(probe_id_)] { return survey(*bucket, row, id, makes_place); },
              [this](Survey found) {
                has_probed_ = true;
                survey_ = std::move(found);
                // The State must know all that the bucket's writers knew.
                barrier_ = feed_.request_barrier();
              });
}

std::string LifeChooser::refusal_of(const Place& place) const {
  const State& state = feed_.state();
  if (!place.is_of(env_.cluster, state.origin()))
    return "the backup's place holds that of another cluster, and is left as it is: choose another";
  const std::string way_out = "If this is the real cluster, run `metalog backup PLACE --take-over` for it";
  if (!place.steps.is_legible_to(state)) return text(kIllegible, ". ", way_out);
  if (place.steps.is_owned_by(state.incarnations().current()) ||
      place.is_continued_by(state.incarnations(), state.index()))
    return "";
  return "the backup's place belongs to another copy of this cluster, or to a history that this one lacks. " +
         way_out + ". If it is a drill, take [backup] out of its file";
}

std::string LifeChooser::flaw_of(const Survey& survey) const {
  const State& state = feed_.state();
  if (survey.place.lives.empty()) return "there is no backup yet";
  const Life& life = survey.place.lives.back();
  if (life.is_damaged() || survey.has_damaged_page) return "the backup is damaged";
  if (life.id == lost_life_) return loss_;
  if (life.restore != last_restore_of(state) || !continues(state, life.begun) ||
      !continues(state, survey.listed_at.value_or(life.begun)) ||
      !continues(state, survey.newest_point.value_or(life.begun)))
    return "the place has changed hands";
  if (survey.listed_erasures < compacted_before_survey_)
    return "the backup has missed erasures that are no longer listed";
  return "";
}

void LifeChooser::begin_life(const Survey& survey) {
  const State& state = feed_.state();
  const uint64_t compacted = shared_.erasures.compacted();
  const std::vector<Life>& lives = survey.place.lives;
  const Life life{.number = lives.empty() ? 1 : lives.back().number + 1,
                  .id = env_.random.next() | 1,
                  .cluster = env_.cluster,
                  .origin = state.origin(),
                  .begun = state.newest(),
                  .restore = last_restore_of(state),
                  .streams = streams_for(state),
                  .erasures_before = compacted,
                  .misses_erasures = !lives.empty() && survey.listed_erasures < compacted};
  create([life](Bucket& bucket) { return create_life(bucket, life); });
}

void LifeChooser::create(std::function<Status(Bucket&)> work) {
  task_.start(
      [bucket = options_.bucket, work = std::move(work)] {
        const Status created = work(*bucket);
        return created || created.failure().error_number == EEXIST ? Status() : created;
      },
      [](std::monostate) {});
}

}  // namespace metalog::backup

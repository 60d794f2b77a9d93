#include "server/backup/continuous/stream_upkeep.h"

#include "server/backup/continuous/life_reader.h"

namespace metalog::backup {
namespace {

constexpr size_t kObjectsInASweepsStep = 64;
constexpr size_t kPagesInACheck = 64;
// In intervals. Stores charge much for a list, so a long row is counted less often.
constexpr uint64_t kLeastCountPause = 30;
constexpr uint64_t kCountPausePerList = 3;
// In intervals, after reading an object of the full size.
constexpr uint64_t kCheckPause = 10;
constexpr const char* kLostErasures = "the backup's list of erasures is damaged";

struct Expired {
  bool has_more = false;
  std::string loss;
  uint64_t unchecked_erasures = 0;
};

struct Checked {
  uint64_t size_bytes = 0;
  std::string loss;  // Why the newest point can't be restored, if that is for want of this object.
};

// The keeper of the points deletes the old ones, so the oldest that is left decides.
Result<bool> expire_objects(Bucket& bucket, const Life& life, uint32_t stream, uint64_t expired_ms) {
  const auto old = list_points(bucket, life, expired_ms);
  if (!old) return old.failure();
  if (old->empty()) return false;
  LifeReader reader(bucket, life);
  const auto based = reader.last_head_where(
      stream, [&](const Head& head) { return head.sealed.index <= old->back().index; });
  if (!based) return based.failure();
  if (*based == nullptr) return false;
  return remove_some(bucket, life.stream_folder(stream), name_of((*based)->needed.first_object));
}

Result<Checked> check_object(Bucket& bucket, const Life& life, uint32_t stream, uint64_t number) {
  const Result<Object> object = read_object(bucket, life, stream, number, Upto::kChunks);
  if (object) return Checked{encoded_size(object->chunks)};
  if (!is_missing_or_damaged(object.failure())) return object.failure();
  LifeReader reader(bucket, life);
  const Result<const Head*> newest = reader.newest_head(stream);
  if (!newest) return newest.failure();
  const bool is_needed = *newest == nullptr || (*newest)->needed.first_object <= number;
  return Checked{.loss = is_needed ? object.failure().message : ""};
}

// The newest of these objects that the bucket doesn't list, or zero.
Result<uint64_t> find_missing(Bucket& bucket, const Life& life, uint32_t stream, uint64_t first,
                              uint64_t last) {
  const auto names = bucket.list(life.stream_folder(stream), name_of(last + 1), last + 1 - first);
  if (!names) return names.failure();
  for (const std::string& name : *names) last -= number_in(name) == last ? 1 : 0;
  return last >= first ? last : 0;
}

// Every restore needs the erasures that the stream has yet to sweep. This reads some of their pages, from
// that of `last` back, and returns where to go on: zero at the end, and `last` itself if that one is lost.
Result<uint64_t> check_pages(Bucket& bucket, const Life& life, uint32_t stream, uint64_t last) {
  const auto names = bucket.list(life.erasures_folder(), name_of(last + 1), kPagesInACheck);
  if (!names) return names.failure();
  for (const std::string& name : *names) {
    const Result<ErasurePage> page = read_page(bucket, life, number_in(name).value_or(0));
    if (!page && !is_missing_or_damaged(page.failure())) return page.failure();
    if (page && page->first <= last && last <= page->last()) last = page->first - 1;
  }
  // It is read afterwards, since a page may expire once it is swept.
  LifeReader reader(bucket, life);
  const Result<const Head*> newest = reader.newest_head(stream);
  if (!newest) return newest.failure();
  return *newest == nullptr || last <= (*newest)->sweep.swept ? 0 : last;
}

// Null if the pages lack some.
Result<std::shared_ptr<const SweepTargets>> read_targets(Bucket& bucket, const Life& life, const Sweep& sweep,
                                                         const State& state) {
  const auto pages = read_pages(bucket, life, sweep.swept);
  if (!pages) return pages.failure();
  if (listed_through(*pages, sweep.swept) < sweep.goal) return std::shared_ptr<const SweepTargets>();
  return std::make_shared<const SweepTargets>(*pages, life, state, sweep.swept, sweep.goal);
}

}  // namespace

bool StreamUpkeep::is_sweep_due(const Sweep& sweep) const {
  return sweep.goal == sweep.swept && context_.shared.erasures.count() > sweep.swept &&
         (sweep.began_ms == 0 ||
          context_.served_ms() >= sweep.began_ms + context_.options.sweep_interval / 1ms);
}

bool StreamUpkeep::poll(const Head& written, Sweep& sweep) {
  if (written.number > 0 && expiry_.is_ready() && context_.env.now >= expire_at_) expire(written);
  if (written.number > 0 && expiry_.is_ready() && context_.env.now >= count_at_) count(written);
  if (written.number > 0 && checking_.is_ready()) check(written);
  if (swept_to_) {
    sweep.cursor = *std::exchange(swept_to_, std::nullopt);
    if (sweep.cursor == 0) {
      sweep.swept = sweep.goal;
      targets_.reset();
      return true;
    }
  }
  if (sweep.goal > sweep.swept && sweep.goal == written.sweep.goal && sweeping_.is_ready()) sweep_some(sweep);
  return false;
}

void StreamUpkeep::count(const Head& written) {
  const uint64_t first = written.needed.first_object;
  const uint64_t lists = (written.number + 1 - first) / Bucket::kMostListed;
  expiry_.start([&bucket = context_.bucket, life = context_.life, stream = stream_, first,
                 last = written.number] { return find_missing(bucket, life, stream, first, last); },
                [this, pause = std::max(kLeastCountPause, kCountPausePerList * lists)](uint64_t missing) {
                  count_at_ = context_.env.now + pause * context_.options.interval;
                  missing_ = missing;
                });
}

// Only reading an object shows that it is sound. A round goes back from the newest, so it ends however fast
// they are added, and takes half of `keep` unless they are very large. It begins anywhere after a restart.
void StreamUpkeep::check(const Head& written) {
  const Time now = context_.env.now;
  const uint64_t first = written.needed.first_object;
  const uint64_t count = written.number + 1 - std::min(first, written.number);
  const Duration share = context_.options.keep / 2 / static_cast<int64_t>(count);
  const Duration pause = std::min(std::max(share, least_pause_), context_.periods.upkeep);
  if (!checked_at_) checked_at_ = now;
  if (missing_ == 0 && now < *checked_at_ + pause) return;
  if (!next_checked_) next_checked_ = written.number - context_.env.random.below(count);
  if (*next_checked_ < std::max<uint64_t>(first, 1)) next_checked_ = written.number;
  const uint64_t number = missing_ > 0 ? missing_ : *next_checked_;
  // A check that has failed is repeated on the same object.
  checking_.start([&bucket = context_.bucket, life = context_.life, stream = stream_,
                   number] { return check_object(bucket, life, stream, number); },
                  [this, number, due = std::max(*checked_at_ + pause, now - pause)](const Checked& checked) {
                    if (!checked.loss.empty()) context_.loss = checked.loss;
                    if (number == missing_) return void(missing_ = 0);
                    next_checked_ = number - 1;
                    checked_at_ = due;
                    const uint64_t thousandths = 1000 * checked.size_bytes / context_.options.object_bytes;
                    least_pause_ = context_.options.interval * kCheckPause * thousandths / 1000;
                  });
}

void StreamUpkeep::expire(const Head& written) {
  // An idle stream's head doesn't count the newer erasures, and its objects need them all the same.
  if (unchecked_erasures_ == 0 && context_.listed_erasures > written.sweep.swept)
    unchecked_erasures_ = context_.listed_erasures;
  expiry_.start(
      [&bucket = context_.bucket, life = context_.life, stream = stream_,
       expired_ms = context_.served_before(context_.options.keep),
       unchecked = unchecked_erasures_]() -> Result<Expired> {
        const Result<bool> has_more = expired_ms ? expire_objects(bucket, life, stream, *expired_ms) : false;
        if (!has_more) return has_more.failure();
        const Result<uint64_t> left =
            unchecked > 0 ? check_pages(bucket, life, stream, unchecked) : unchecked;
        if (!left) return left.failure();
        return Expired{*has_more, unchecked > 0 && *left == unchecked ? kLostErasures : "", *left};
      },
      [this](const Expired& expired) {
        if (!expired.loss.empty()) context_.loss = expired.loss;
        unchecked_erasures_ = expired.unchecked_erasures;
        if (!expired.has_more) expire_at_ = context_.env.now + context_.periods.upkeep;
      });
}

void StreamUpkeep::sweep_some(const Sweep& sweep) {
  const auto state = targets_ ? nullptr : std::make_shared<const State>(context_.state());
  sweeping_.start(
      [&bucket = context_.bucket, life = context_.life, stream = stream_, sweep, state,
       known = targets_]() -> Result<Swept> {
        const auto targets = known ? known : read_targets(bucket, life, sweep, *state);
        if (!targets) return targets.failure();
        if (!*targets) return Swept{sweep.cursor, nullptr, kLostErasures};
        const auto names =
            bucket.list(life.stream_folder(stream), name_of(sweep.cursor), kObjectsInASweepsStep);
        if (!names) return names.failure();
        Swept swept{0, *targets};
        for (const std::string& name : *names) {
          if (!number_in(name)) continue;
          const Result<Object> object = read_object(bucket, life, stream, *number_in(name), Upto::kTags);
          const Status status =
              object ? swept.targets->sweep(bucket, life, stream, *object) : object.failure();
          if (!status && !is_missing_or_damaged(status.failure())) return status.failure();
          // It may keep erased data, so it must expire.
          if (!status && status.failure().error_number == EBADMSG) swept.loss = status.failure().message;
          if (names->size() == kObjectsInASweepsStep) swept.cursor = *number_in(name);
        }
        return swept;
      },
      [this](Swept swept) {
        if (!swept.loss.empty()) return void(context_.loss = swept.loss);
        targets_ = std::move(swept.targets);
        swept_to_ = swept.cursor;
      });
}

}  // namespace metalog::backup

#include "server/backup/continuous/old_lives_sweep.h"

#include "server/backup/continuous/sweep_targets.h"

namespace metalog::backup {

class OldLivesSweep::Pass {
 public:
  Pass(Bucket& bucket, uint64_t own_life, State state)
      : bucket_(bucket), own_life_(own_life), state_(std::move(state)) {}

  bool has_found_objects() const { return has_found_objects_; }

  // False at the end. After a failure it can be called again.
  Result<bool> step() {
    if (lives_.empty()) {
      auto lives = read_lives(bucket_);
      if (!lives) return lives.failure();
      lives_ = std::move(*lives);
    }
    if (at_ == lives_.size() || lives_[at_].number >= own_life_) return false;
    const Life& life = lives_[at_];
    if (stream_ == life.streams) {
      std::tie(at_, stream_) = std::pair(at_ + 1, 0U);
      own_.reset();
      return true;
    }
    const auto names = bucket_.list(life.stream_folder(stream_), cursor_, kObjectsInASweepsStep);
    if (!names) return names.failure();
    has_found_objects_ |= !names->empty();
    if (Status read = own_ || names->empty() ? Status() : read_targets(); !read) return read.failure();
    if (names->empty() || all_->empty()) {
      ++stream_;
      cursor_.clear();
      return true;
    }
    for (const std::string& name : *names) {
      const Status status = number_in(name) ? sweep(life, *number_in(name)) : Status();
      if (!status && !is_missing_or_damaged(status.failure())) return status.failure();
      cursor_ = name;
    }
    return true;
  }

 private:
  Status read_targets() {
    std::vector<ErasurePage> pages;
    std::optional<SweepTargets> own;
    histories_.clear();
    for (const Life& life : std::span(lives_).subspan(at_)) {
      const auto more = read_pages(bucket_, life, 0);
      if (!more) return more.failure();
      pages.insert(pages.end(), more->begin(), more->end());
      for (const ErasurePage& page : *more) {
        if (own) histories_.try_emplace(page.incarnations.current(), page.incarnations);
      }
      if (!own) own.emplace(pages, lives_[at_], state_);
    }
    all_.emplace(pages, lives_[at_], state_);
    own_ = std::move(own);
    return {};
  }

  // In what a restore has left behind, a later erasure would take records that it never covered.
  Status sweep(const Life& life, uint64_t number) const {
    const Result<Object> object = read_object(bucket_, life, stream_, number, Upto::kTags);
    if (!object) return object.failure();
    const bool is_shared = std::ranges::all_of(histories_, [&](const auto& history) {
      return history.second.reaches(object->head.sealed.incarnation, object->head.sealed.index);
    });
    return (is_shared ? all_ : own_)->sweep(bucket_, life, stream_, *object);
  }

  Bucket& bucket_;
  const uint64_t own_life_;
  const State state_;
  std::vector<Life> lives_;
  size_t at_ = 0;
  uint32_t stream_ = 0;
  std::string cursor_;
  std::optional<SweepTargets> own_;                  // The life's own erasures,
  std::optional<SweepTargets> all_;                  // and with them those of the later lives,
  std::map<IncarnationId, Incarnations> histories_;  // which were ordered in these.
  bool has_found_objects_ = false;
};

uint64_t OldLivesSweep::unswept_erasures() const {
  return has_old_lives_ ? context_.listed_erasures - swept_.value_or(context_.life.erasures_before) : 0;
}

void OldLivesSweep::poll() {
  if (!has_old_lives_ || !task_.is_ready()) return;
  if (!pass_) {
    if (swept_ == context_.listed_erasures || context_.env.now < begin_at_) return;
    // A pass with nothing of this life to sweep doesn't delay the first that has.
    goal_ = context_.listed_erasures;
    if (goal_ > 0) begin_at_ = context_.env.now + context_.options.sweep_interval;
    pass_ = std::make_shared<Pass>(context_.bucket, context_.life.number, context_.state());
  }
  task_.start([pass = pass_] { return pass->step(); },
              [this](bool goes_on) {
                if (goes_on) return;
                has_old_lives_ = pass_->has_found_objects();
                swept_ = goal_;
                pass_.reset();
              });
}

}  // namespace metalog::backup

// The part of Workload that deals with holds.
#include "sim/random_run/workload.h"

namespace metalog::sim {

using enum wire::HoldChange;

void Workload::release() {
  Release release{.tag = any_tag()};
  if (random_.chance(0.5)) release.before = random_.chance(0.5) ? last_[release.tag] : any_position();
  if (random_.chance(0.8)) release.upto = tail_;
  const Duration delay = random_.chance(0.2) ? any_scale(random_, 100us, 1s) : 0s;
  cluster_.world().scheduler().after(delay, [this, release] { send(release, nullptr); });
}

void Workload::list_held() { send(ListHeld{ids_ % 2 == 0 ? "" : "t1"}, nullptr); }

// The call is dated after its record's trim, finds it held, and has attempts that come after the release.
void Workload::outlast_a_hold() {
  Append append = new_append(tags_.emplace_back(text("t", tags_.size())));
  append.hold = kHold;
  const auto trim_all = [this] { return Trim{tail_ + 1, random_.chance(0.3)}; };
  send_in_turn({[append] { return append; }, trim_all}, [=, this]() mutable {
    append.since = trimmed_before_;
    const auto attempt = attempts_of(append);
    attempt();
    Append last = new_append(append.tag);
    last.hold = kRelease;
    const Request release = random_.chance(0.5) ? Request(last) : Release{append.tag};
    const auto other = [this] { return new_append(any_tag()); };
    send_in_turn({other, [release] { return Request(release); }, other, trim_all}, [this, attempt] {
      for (size_t left = 4; left > 0; --left)
        cluster_.world().scheduler().after(any_scale(random_, 1ms, 2s), attempt);
    });
  });
}

// One tag goes through holds, releases and trims in any order, and is read after each.
void Workload::live_through_holds() {
  Append first = new_append(tags_.emplace_back(text("t", tags_.size())));
  first.hold = kHold;
  const auto appends = std::make_shared<std::vector<Append>>(1, first);
  send(first, [this, appends](const Answer& /*answer*/) { change_hold(appends, 4 + random_.below(12)); });
}

void Workload::ship() {
  Append first = new_append(tags_.emplace_back(text("t", tags_.size())));
  first.hold = random_.chance(0.8) ? kHold : kNone;
  send(first,
       [this, tag = first.tag](const Answer& /*answer*/) { take_steps(tag, any_scale(random_, 4, 40)); });
}

// The records lie far enough apart to leave memory, so that the tag's page grows, is written and is read
// back.
void Workload::take_steps(const std::string& tag, size_t steps) {
  if (steps == 0) return;
  cluster_.world().scheduler().after(any_scale(random_, 1ms, 200ms), [=, this] {
    const Read read = random_.chance(0.3) ? Read{.tag = tag} : Read{.tag = tag, .limit = 1, .backward = true};
    send(read, [=, this](const Answer& /*page*/) {
      Append append = new_append(tag, random_.chance(0.05) ? 1 : 0);
      append.records[0].data.resize(any_scale(random_, 100, 2000), 's');
      if (random_.chance(0.05)) append.if_last = last_[tag];
      send(append, [=, this](const Answer& /*answer*/) { take_steps(tag, steps - 1); });
    });
  });
}

// Most changes wait for the one before. The others race it, or are held up while later ones overtake them.
void Workload::change_hold(const std::shared_ptr<std::vector<Append>>& appends, size_t changes) {
  if (changes == 0) return;
  const Request change = any_change(*appends);
  const bool waits = random_.chance(0.6);
  const auto go_on = [=, this] { change_hold(appends, changes - 1); };
  const auto attempt = [=, this, tag = appends->front().tag] {
    send(change, [=, this](const Answer& /*answer*/) {
      send(Read{.tag = tag}, [=](const Answer& /*page*/) { waits ? go_on() : void(); });
    });
    send(Read{.tag = tag}, nullptr);
  };
  if (waits) return attempt();
  cluster_.world().scheduler().after(random_.chance(0.5) ? 0s : any_scale(random_, 1ms, 100ms), attempt);
  cluster_.world().scheduler().after(any_scale(random_, 10us, 5ms), go_on);
}

// It has the dates that a client would be given now.
Request Workload::any_change(std::vector<Append>& appends) {
  const std::string tag = appends.front().tag;
  const SeqNum tail = cluster_.state().tail();
  const uint64_t draw = random_.below(16);
  if (draw < 4) return Trim{tail + 1, random_.chance(0.15)};
  if (draw < 7) return Release{.tag = tag, .upto = tail};
  if (draw < 9)
    return Release{.tag = tag, .before = std::min(last_[tag], tail) + random_.below(2), .upto = tail};
  Append append = draw < 11 ? pick(random_, appends) : appends.emplace_back(new_append(tag));
  if (draw >= 11) appends.back().hold = append.hold = one_of(random_, {kHold, kHold, kHold, kRelease, kNone});
  append.since = cluster_.state().trims().before;
  if (append.hold == kRelease) append.upto = tail;
  return append;
}

}  // namespace metalog::sim

#include "server/workflows/limits/loan_book.h"

#include <nlohmann/json.hpp>

namespace metalog::dispatcher {

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(LoanBook::Entry, name, boot, serial, until_ms, places)

namespace {

constexpr Bytes kLoansTag = "$workflows/loans";
// An entry covers the loans of two such periods.
constexpr Duration kRenewalPeriod = 2500ms;

uint32_t places_at(const std::map<uint64_t, uint32_t>& places, uint64_t gate) {
  const auto found = places.find(gate);
  return found == places.end() ? 0 : found->second;
}

}  // namespace

Expiry LoanBook::expiry_of_loans() const {
  const Duration longest = 2 * kRenewalPeriod + kTimeToBorrow + context_.longest_timeout;
  return {context_.now() + longest, context_.log_time_ms() + longest / 1ms};
}

void LoanBook::set_wish(uint64_t gate, uint32_t places) {
  places == 0 ? void(wishes_.erase(gate)) : void(wishes_[gate] = places);
  if (places > places_at(stated_, gate)) renew_at_ = {};
}

uint32_t LoanBook::allowance(uint64_t gate, uint64_t until_ms) const {
  if (is_closed_ || until_ms > stated_until_ms_) return 0;
  return std::min(places_at(wishes_, gate), places_at(stated_, gate));
}

Time LoanBook::poll() {
  const Time now = context_.now();
  if (now >= release_at_) release_expired();
  const auto write_at = [&] { return is_writing_ || is_closed_ ? kNever : std::max(renew_at_, rest_until_); };
  if (now >= write_at()) write([] {});
  return std::min(write_at(), release_at_);
}

void LoanBook::close(std::function<void()> done) {
  is_closed_ = true;
  renew_at_ == kNever && !is_writing_ ? done() : write(std::move(done));
}

void LoanBook::write(std::function<void()> done) {
  const Time now = context_.now();
  is_writing_ = true;
  renew_at_ = wishes_.empty() ? kNever : now + kRenewalPeriod;
  if (!is_closed_) sent_until_ms_ = std::max(sent_until_ms_, expiry_of_loans().log_time_ms);
  const Entry entry{context_.options.name, context_.boot, ++serial_, sent_until_ms_, wishes_};
  // It may count from now on, whatever the answer is.
  for (auto& [gate, places] : stated_) places = std::min(places, places_at(wishes_, gate));
  const auto on_reply = [this, done = std::move(done), places = wishes_,
                         until_ms = sent_until_ms_](const Reply<client::Appended>& reply) {
    is_writing_ = false;
    if (reply) {
      std::tie(stated_, stated_until_ms_) = std::tie(places, until_ms);
      read(std::nullopt);
    } else {
      context_.note_error(reply.error());
      renew_at_ = {};
      rest_until_ = context_.now() + kRenewalPeriod;
    }
    done();
  };
  context_.log.append_one(
      {.tag = kLoansTag,
       .data = nlohmann::json(entry).dump(-1, ' ', false, nlohmann::json::error_handler_t::replace),
       .id = context_.fresh_id("loans/"),
       .hold = client::Hold::kHold},
      on_reply);
}

void LoanBook::read(std::optional<Expiry> needed_until) {
  reads_ += needed_until ? 1 : 0;
  const auto on_page = [this, needed_until, from = position_](const Reply<client::Page>& page) {
    if (!page && (page.error().code != ErrorCode::kTrimmed || page.error().seq <= from + 1)) {
      context_.note_error(page.error());
      if (!needed_until) return;
      return context_.after(Context::kPause, [this, needed_until] {
        --reads_;
        if (!context_.check_expiry(*needed_until)) read(needed_until);
      });
    }
    reads_ -= needed_until ? 1 : 0;
    for (const client::Record& record : page ? *page : client::Page()) take(record);
    position_ = std::max(position_, page ? page->next : page.error().seq - 1);
    !page || page->more ? read(needed_until) : release_expired();
  };
  context_.log.read({.tag = kLoansTag, .after = position_}, on_page);
}

void LoanBook::take(const client::Record& record) {
  if (record.seq <= position_) return;
  last_held_ = record.seq;
  try {
    const Entry entry = nlohmann::json::parse(record.data);
    if (Known& known = entries_[entry.boot]; entry.serial > known.serial) known = {entry, record.seq};
  } catch (const nlohmann::json::exception&) {
    return;  // No dispatcher has written it.
  }
}

uint32_t LoanBook::lost_places_at(uint64_t gate) const {
  uint64_t sum = 0;
  for (const auto& [boot, entry] : entries_) {
    if (boot != context_.boot && !context_.has_log_passed(entry.until_ms) && !is_alive_(entry.name, boot))
      sum += places_at(entry.places, gate);
  }
  return std::min<uint64_t>(sum, UINT32_MAX);
}

// `upto` spares the hold of a later entry.
void LoanBook::release_expired() {
  const uint64_t now_ms = context_.log_time_ms();
  std::erase_if(entries_, [&](const auto& it) {
    return it.second.until_ms <= now_ms && context_.check_expiry({.log_time_ms = it.second.until_ms});
  });
  client::Release release{.tag = kLoansTag, .upto = last_held_};
  release_at_ = kNever;
  for (const auto& [boot, entry] : entries_) {
    release.before = std::min(release.before.value_or(entry.seq), entry.seq);
    const std::chrono::milliseconds left(entry.until_ms - std::min(entry.until_ms, now_ms));
    release_at_ = std::min(release_at_, context_.now() + left + kRenewalPeriod);
  }
  if (last_held_ == 0) return;
  if (entries_.empty()) last_held_ = 0;
  context_.log.release(release, [](const auto& /*reply*/) {});
}

}  // namespace metalog::dispatcher

#include "server/workflows/limits/pace_sweep.h"

#include "server/workflows/limits/pace.h"

namespace metalog::dispatcher {
namespace {

constexpr Duration kPeriod = 5min;

}  // namespace

PaceSweep::PaceSweep(Context& context, std::function<bool()> is_in_charge)
    : context_(context), is_in_charge_(std::move(is_in_charge)) {
  rest();
}

void PaceSweep::set_limits(const std::vector<Limit>& limits) {
  may_find_any_ |=
      std::exchange(has_slow_rate_, std::ranges::any_of(limits, holds_its_tag, &Limit::per_second));
}

void PaceSweep::rest() {
  context_.after(kPeriod, [this] {
    is_in_charge_() && (std::exchange(may_find_any_, false) || has_slow_rate_) ? list("") : rest();
  });
}

void PaceSweep::list(const std::string& cursor) {
  context_.log.held({kPacesPrefix, cursor}, [this](const Reply<client::HeldPage>& page) {
    may_find_any_ |= !page || !page->tags.empty();
    if (!page) return rest();
    FanOut::run(
        page->tags.size(),
        [this, tags = page->tags](size_t index, const auto& finish) { check(tags[index].tag, finish); },
        [this, next = page->cursor](const auto& error) { error || next.empty() ? rest() : list(next); });
  });
}

// `upto` spares the hold of a later reservation.
void PaceSweep::check(const std::string& tag, const FanOut::Finish& finish) {
  context_.log.read(client::Read::latest(tag), [=, this](const Reply<client::Page>& page) {
    const std::optional<client::Record> last = page ? page->first() : std::nullopt;
    if (!last) return finish({});
    client::Release release{.tag = tag, .upto = last->seq};
    if (reserved_until_ms(*last) > static_cast<double>(context_.log_time_ms())) release.before = last->seq;
    context_.log.release(release, [finish](const Reply<std::string>& /*reply*/) { finish({}); });
  });
}

}  // namespace metalog::dispatcher

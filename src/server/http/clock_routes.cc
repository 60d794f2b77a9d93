// The clock of a sandbox. Other clusters don't have these routes.
#include "server/http/answer_from_afar.h"
#include "server/runtime/sandbox_clock.h"

namespace metalog::http {
namespace {

// A Duration holds 292 years, and timers reckon with the time since 1970 and with their own lengths.
constexpr uint64_t kYear2100Ms = 4'102'444'800'000;

Response answer_with_time(const uint64_t& time_ms) { return {200, text(R"({"time":)", time_ms, '}')}; }

void read_clock(Exchange& exchange) {
  if (exchange.has_sound_parameters()) exchange.respond(answer_with_time(unix_time_ms()));
}

void advance_clock(const ServerOptions& options, Exchange& exchange) {
  const std::optional<uint64_t> to_ms = exchange.query.take_number("to");
  if (!to_ms || *to_ms > kYear2100Ms)
    exchange.query.fail("`to` must be in Unix milliseconds, and before the year 2100");
  if (!exchange.has_sound_parameters()) return;
  // Its answer says more than the client's own timeout would.
  const Time deadline = monotonic_now() + exchange.timeout.value_or(client::Options().timeout) * 9 / 10;
  const auto done = answer_from_afar(exchange, answer_with_time);
  DispatchersHelp* help = options.dispatchers_help();
  help != nullptr ? help->advance_clock(to_ms.value_or(0), deadline, done) : done(no_dispatcher());
}

}  // namespace

Routes clock_routes(const RouteContext& context) {
  if (!has_sandbox_clock()) return {};
  return {{"GET", "/v1/clock", read_clock},
          {{"POST", Late::kHasToken},
           "/v1/clock/advance",
           std::bind_front(advance_clock, std::cref(context.options))}};
}

}  // namespace metalog::http

// The clock of a sandbox. Other clusters don't have these routes.
#include <boost/asio/io_context.hpp>
#include <boost/asio/post.hpp>

#include "server/http/route.h"

namespace metalog::http {
namespace {

// A Duration holds 292 years, and timers reckon with the time since 1970 and with their own lengths.
constexpr uint64_t kYear2100Ms = 4'102'444'800'000;

Response answer_with_time() { return {200, text(R"({"time":)", unix_time_ms(), '}')}; }

void read_clock(Exchange& exchange) {
  if (exchange.has_sound_parameters()) exchange.respond(answer_with_time());
}

void advance_clock(const ServerOptions& options, Exchange& exchange) {
  const std::optional<uint64_t> to_ms = exchange.query.take_number("to");
  if (!to_ms || *to_ms > kYear2100Ms)
    exchange.query.fail("`to` must be in Unix milliseconds, and before the year 2100");
  if (!exchange.has_sound_parameters()) return;
  // Its answer says more than the client's own timeout would.
  const Time deadline = monotonic_now() + exchange.timeout.value_or(client::Options().timeout) * 9 / 10;
  const auto answer = [respond = exchange.respond](bool has_arrived) {
    if (has_arrived) return respond(answer_with_time());
    respond(failure(client::ErrorCode::kConflict,
                    "the clock has not got there in time, since a call is still open, or too many are due"));
  };
  options.advance_clock(to_ms.value_or(0), deadline,
                        [&context = exchange.sessions.context(),
                         kept = std::function<void(bool)>(answer)](bool has_arrived) mutable {
                          boost::asio::post(context,
                                            std::bind_front(std::exchange(kept, nullptr), has_arrived));
                        });
}

}  // namespace

Routes clock_routes(const RouteContext& context) {
  if (!context.options.advance_clock) return {};
  return {{"GET", "/v1/clock", read_clock},
          {{"POST", Late::kHasToken},
           "/v1/clock/advance",
           std::bind_front(advance_clock, std::cref(context.options))}};
}

}  // namespace metalog::http

// The routes by which an admin sets tenants' quotas.
#include "common/wire/admin.h"
#include "common/wire/quota_date.h"
#include "server/http/quota_json.h"
#include "server/http/route.h"

namespace metalog::http {
namespace {

using Done = client::Callback<std::string>;

Response answer_with_quotas(const std::string& result) {
  const std::optional<wire::QuotaList> list = decode<wire::QuotaList>(result);
  if (!list) return failure(client::ErrorCode::kUnavailable, "the leading sequencer's answer is malformed");
  return {200, text(R"({"version":)", list->version, R"(,"quotas":)", json_of(list->quotas), '}')};
}

// The tail doesn't move when a quota changes. So a change's `upto` is one more than the quotas' version.
Done telling_new_date(client::Session& session, std::optional<client::Milliseconds> timeout,
                      const Done& done) {
  return [&session, timeout, done](const client::Reply<std::string>& changed) {
    if (changed || changed.error().code != client::ErrorCode::kConflict) return done(changed);
    const auto tell = [done, outcome = changed.error().outcome](const client::Reply<std::string>& listed) {
      client::Error error =
          listed ? dispatcher::needs_new_date(
                       decode<wire::QuotaList>(*listed).value_or(wire::QuotaList()).version.value + 1)
                 : listed.error();
      error.outcome = outcome;
      done(error);
    };
    session.admin(encoded(wire::Command{wire::QuotaCommand()}), tell, timeout);
  };
}

void serve(Exchange& exchange, std::optional<wire::Quota> quota) {
  wire::QuotaCommand command{std::move(quota)};
  if (const auto version = command.quota ? exchange.query.take_number("if_version") : std::nullopt)
    command.if_version = MetaIndex(*version);
  const bool is_dated = command.quota && !command.if_version && exchange.date.since;
  const uint64_t upto = is_dated ? exchange.query.take_number("upto").value_or(0) : 0;
  if (is_dated) command.if_version = upto == 0 ? MetaIndex::max() : MetaIndex(upto - 1);
  client::Session* session = exchange.begin();
  if (session == nullptr) return;
  Done done = exchange.answer(answer_with_quotas);
  if (is_dated) done = telling_new_date(*session, exchange.timeout, done);
  if (upto != 0) command.if_version = MetaIndex((upto - 1) | wire::kOfOwnTenant);
  session->admin(encoded(wire::Command{command}), done, exchange.timeout);
}

void list_quotas(Exchange& exchange) { serve(exchange, std::nullopt); }

void set_quota(Exchange& exchange) {
  QueryString& query = exchange.query;
  const std::optional<uint64_t> rate = query.take_number("rate");
  const std::optional<uint64_t> stored_bytes = query.take_number("stored_bytes");
  wire::Quota quota{query.take_needed("tenant"), rate.value_or(0), stored_bytes.value_or(0),
                    query.take_all("prefix")};
  quota.drop_stars();
  query.require(rate || stored_bytes, "rate or stored_bytes");
  if (rate == 0U || stored_bytes == 0U) query.fail("a limit must be above 0: leave it out to have none");
  serve(exchange, std::move(quota));
}

void remove_quota(Exchange& exchange) { serve(exchange, wire::Quota{exchange.query.take_needed("tenant")}); }

}  // namespace

Routes quota_routes(const RouteContext& /*context*/) {
  return {{"GET", "/v1/quotas", list_quotas},
          {{"PUT", Late::kHasToken}, "/v1/quotas", set_quota},
          {{"DELETE", Late::kHasToken}, "/v1/quotas", remove_quota}};
}

}  // namespace metalog::http

// The routes by which an admin sets tenants' quotas.
#include "common/wire/admin.h"
#include "server/http/quota_json.h"
#include "server/http/route.h"

namespace metalog::http {
namespace {

Response answer_with_quotas(const std::string& result) {
  const std::optional<wire::QuotaList> list = decode<wire::QuotaList>(result);
  if (!list) return failure(client::ErrorCode::kUnavailable, "the leading sequencer's answer is malformed");
  return {200, text(R"({"version":)", list->version, R"(,"quotas":)", json_of(list->quotas), '}')};
}

void serve(Exchange& exchange, std::optional<wire::Quota> quota) {
  wire::QuotaCommand command{std::move(quota)};
  if (const auto version = command.quota ? exchange.query.take_number("if_version") : std::nullopt)
    command.if_version = MetaIndex(*version);
  if (client::Session* session = exchange.begin())
    session->admin(encoded(wire::Command{command}), exchange.answer(answer_with_quotas), exchange.timeout);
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

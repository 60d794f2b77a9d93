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

// A leader of release 0.4.0 takes a version with kOfOwnTenant for a wrong one.
Done repeating_with(const wire::QuotaCommand& plain, client::Session& session,
                    std::optional<client::Milliseconds> timeout, const Done& done) {
  return [=, &session](const client::Reply<std::string>& first) {
    if (first || first.error().code != client::ErrorCode::kConflict) return done(first);
    const auto on_reply = [done, outcome = first.error().outcome](const client::Reply<std::string>& second) {
      if (second || outcome == client::Outcome::kNotApplied) return done(second);
      client::Error error = second.error();
      error.outcome = outcome;
      done(error);
    };
    session.admin(encoded(wire::Command{plain}), on_reply, timeout);
  };
}

void serve(const ServerOptions& options, Exchange& exchange, std::optional<wire::Quota> quota) {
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
  if (upto != 0) {
    if (options.cluster_version() < kSecondClusterVersion)
      done = repeating_with(command, *session, exchange.timeout, done);
    command.if_version = MetaIndex((upto - 1) | wire::kOfOwnTenant);
  }
  session->admin(encoded(wire::Command{command}), done, exchange.timeout);
}

void list_quotas(const ServerOptions& options, Exchange& exchange) { serve(options, exchange, std::nullopt); }

void set_quota(const ServerOptions& options, Exchange& exchange) {
  QueryString& query = exchange.query;
  const std::optional<uint64_t> rate = query.take_number("rate");
  const std::optional<uint64_t> stored_bytes = query.take_number("stored_bytes");
  wire::Quota quota{query.take_needed("tenant"), rate.value_or(0), stored_bytes.value_or(0),
                    query.take_all("prefix")};
  quota.drop_stars();
  query.require(rate || stored_bytes, "rate or stored_bytes");
  if (rate == 0U || stored_bytes == 0U) query.fail("a limit must be above 0: leave it out to have none");
  serve(options, exchange, std::move(quota));
}

void remove_quota(const ServerOptions& options, Exchange& exchange) {
  serve(options, exchange, wire::Quota{exchange.query.take_needed("tenant")});
}

}  // namespace

Routes quota_routes(const RouteContext& context) {
  const auto options = std::cref(context.options);
  return {{"GET", "/v1/quotas", std::bind_front(list_quotas, options)},
          {{"PUT", Late::kHasToken}, "/v1/quotas", std::bind_front(set_quota, options)},
          {{"DELETE", Late::kHasToken}, "/v1/quotas", std::bind_front(remove_quota, options)}};
}

}  // namespace metalog::http

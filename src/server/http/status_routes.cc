// The routes that describe the cluster, and the caller's own token.
#include "client/json/answers.h"
#include "common/wire/full_status.h"
#include "server/http/route.h"

namespace metalog::http {
namespace {

using client::Reply;
using dispatcher::Overview;

// The rest of the status must show even if this shard is down, or a trim has just taken older beats.
void read_overview(client::Session& session, uint32_t beats,
                   const std::function<void(std::optional<Overview>)>& done) {
  session.read({.tag = dispatcher::kRosterTag, .limit = beats, .backward = true, .timeout = 1s},
               [=, &session](const Reply<client::Page>& page) {
                 if (page) return done(Overview::of(*page));
                 const bool may_shrink = page.error().code == client::ErrorCode::kTrimmed && beats > 1;
                 may_shrink ? read_overview(session, beats / 4, done) : done(std::nullopt);
               });
}

void describe_cluster(const ServerOptions& options, Exchange& exchange) {
  client::Session* session = exchange.begin();
  if (session == nullptr) return;
  const auto on_status = [&options, session, respond = exchange.respond](const Reply<std::string>& reply) {
    if (!reply) return respond(failure(reply.error()));
    const std::optional<wire::FullStatus> status = wire::FullStatus::from(*reply);
    if (!status) return respond(failure(client::ErrorCode::kInvalid, "the leader's answer is malformed"));
    read_overview(*session, 64, [&options, respond, cluster = *status](std::optional<Overview> workflows) {
      respond({200, options.render_status(cluster, std::move(workflows))});
    });
  };
  session->admin(encoded(wire::FullStatus::command()), on_status, exchange.timeout);
}

std::string json_of(const std::vector<std::string>& prefixes) {
  std::string list = "[";
  for (const std::string& prefix : prefixes) json::append_string(list += list.size() > 1 ? "," : "", prefix);
  return list + "]";
}

void describe_rights(const ServerOptions& options, Exchange& exchange) {
  if (!exchange.has_sound_parameters()) return;
  const Rights rights = exchange.rights(options);
  exchange.respond({200, text(R"({"read":)", json_of(rights.read), R"(,"append":)", json_of(rights.append),
                              R"(,"signal":)", json_of(rights.signal), R"(,"admin":)", std::boolalpha,
                              rights.admin, '}')});
}

}  // namespace

Routes status_routes(const RouteContext& context) {
  return {{"GET", "/v1/status", std::bind_front(describe_cluster, std::cref(context.options))},
          {"GET", "/v1/rights", std::bind_front(describe_rights, std::cref(context.options))}};
}

}  // namespace metalog::http

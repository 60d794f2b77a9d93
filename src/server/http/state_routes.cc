// The routes for shared state.
#include <set>

#include "common/base/joined.h"
#include "server/http/object_host.h"
#include "server/objects/limits.h"

namespace metalog::http {
namespace {

using namespace objects;

std::vector<std::string> take_keys(QueryString& query) {
  std::vector<std::string> keys = query.take_all("key");
  query.require(!keys.empty(), "key");
  if (keys.size() > 1 && std::set(keys.begin(), keys.end()).size() < keys.size())
    query.fail("a key is given more than once");
  return keys;
}

std::optional<Error> fault_in_keys(const std::vector<std::string>& keys) {
  if (keys.size() > kMaxKeys)
    return too_large(text("the call has ", keys.size(), " keys; the limit is ", kMaxKeys));
  for (const std::string& key : keys) {
    if (auto fault = fault_in_name(key)) return fault;
  }
  return std::nullopt;
}

uint64_t take_version(QueryString& query) {
  const uint64_t version = query.take_number("version").value_or(1);
  if (version == 0 || version > UINT32_MAX)
    query.fail(text("the parameter version must be from 1 to ", UINT32_MAX));
  return version;
}

void get(ObjectHost& host, Exchange& exchange) {
  const std::vector<std::string> keys = take_keys(exchange.query);
  host.serve(exchange, fault_in_keys(keys),
             [&host, keys](Caller caller) { return host.objects().get(std::move(caller), keys); });
}

// A call that names no reducer shares one with the other calls of its connection, unless that is a proxy's
// or another engine's.
std::string reducer_of_connection(const Exchange& exchange) {
  const Request& request = exchange.request;
  if (!request.is_call || exchange.query.count("forwarded") > 0) return "";
  return joined("connection-", request.connection.first, "-", request.connection.second);
}

void apply_operation(ObjectHost& host, Exchange& exchange) {
  QueryString& query = exchange.query;
  const std::string key = query.take_needed("key");
  const std::optional<std::string> reducer = query.take("reducer");
  if (reducer && reducer->size() > kMaxReducerBytes)
    query.fail(text("the parameter reducer may have at most ", kMaxReducerBytes, " bytes"));
  Apply apply{{take_needed_id(exchange), exchange.request.body},
              take_version(query),
              query.take_number("after"),
              exchange.request.arrived_after,
              reducer ? *reducer : reducer_of_connection(exchange)};
  const auto fault = first_of({fault_in_name(key), fault_in_id(apply.operation.id),
                               fault_in_value("the operation", apply.operation.op)});
  // Another engine would take an old request for a new one.
  Forwarding how{key, apply.arrived_after + kOldestToShare / 2 < monotonic_now()};
  if (!reducer && !apply.reducer.empty()) how.more_parameters = "&reducer=" + apply.reducer;
  auto start = [&host, key, apply = std::move(apply)](Caller caller) mutable {
    return host.objects().apply(std::move(caller), key, std::move(apply));
  };
  host.serve_or_forward(exchange, fault, std::move(start), how);
}

void transact(ObjectHost& host, Exchange& exchange) {
  QueryString& query = exchange.query;
  const Transact transact{take_keys(query), take_needed_id(exchange), take_version(query),
                          query.take_number("after"), query.take_number("conflicts").value_or(0)};
  host.serve(
      exchange, first_of({fault_in_keys(transact.keys), fault_in_id(transact.id)}),
      [&host, transact](Caller caller) { return host.objects().transact(std::move(caller), transact); });
}

void commit(ObjectHost& host, Exchange& exchange) {
  QueryString& query = exchange.query;
  std::optional<KeyTurn> turn = KeyTurn::parse(query.take_needed("turn"));
  if (!turn) query.fail("the parameter turn must be the one that the turn gave");
  Commit commit{take_keys(query), take_version(query), std::move(turn).value_or(KeyTurn())};
  const bool stays = commit.keys.size() != 1 || commit.turn.reservation == 0 ||
                     host.objects().awaits(exchange.token, commit);
  const Forwarding how{stays ? "" : commit.keys[0], stays, true};
  const std::optional<Error> fault = fault_in_keys(commit.keys);
  auto start = [&host, commit = std::move(commit), body = exchange.request.body](Caller caller) mutable {
    return host.objects().commit(std::move(caller), std::move(commit), body);
  };
  host.serve_or_forward(exchange, fault, std::move(start), how);
}

void clear(ObjectHost& host, Exchange& exchange) {
  const std::string key = exchange.query.take_needed("key");
  const std::string id = take_needed_id(exchange);
  host.serve(exchange, first_of({fault_in_name(key), fault_in_id(id)}),
             [&host, key, id](Caller caller) { return host.objects().clear(std::move(caller), key, id); });
}

}  // namespace

Routes state_routes(const std::shared_ptr<ObjectHost>& host) {
  return {{"GET", "/v1/state", on(host, get)},
          {{"POST", Late::kAdds}, "/v1/state/apply", on(host, apply_operation), Body::kTaken, "key"},
          {{"POST", Late::kAdds}, "/v1/state/transact", on(host, transact)},
          {{"POST", Late::kReplaces}, "/v1/state/clear", on(host, clear)},
          {{"POST", Late::kHasToken}, "/v1/state/commit", on(host, commit), Body::kTaken, "key"}};
}

}  // namespace metalog::http

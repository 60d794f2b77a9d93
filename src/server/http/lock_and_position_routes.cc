// The routes for locks, and for followers' positions.
#include "common/wire/record.h"
#include "server/http/object_host.h"
#include "server/objects/limits.h"

namespace metalog::http {
namespace {

using namespace objects;

constexpr Milliseconds kDefaultLease = 10s;

void use(ObjectHost& host, Exchange& exchange, const LockRequest& request, Duration wait = {}) {
  const std::string name = exchange.query.take_needed("name");
  const auto* acquire = std::get_if<Acquire>(&request);
  const auto fault =
      first_of({fault_in_name(name), acquire != nullptr ? fault_in_id(acquire->id) : std::nullopt});
  host.serve(
      exchange, fault,
      [&host, name, request](Caller caller) {
        return host.objects().use_lock(std::move(caller), name, request);
      },
      wait);
}

uint64_t take_needed_number(QueryString& query, std::string_view name) {
  const std::optional<uint64_t> number = query.take_number(name);
  query.require(number.has_value(), name);
  return number.value_or(0);
}

void acquire(ObjectHost& host, Exchange& exchange) {
  const Acquire acquire{take_needed_id(exchange), take_lease(exchange.query, kDefaultLease)};
  use(host, exchange, acquire, exchange.query.take_seconds("wait").value_or(0ms));
}

void renew(ObjectHost& host, Exchange& exchange) {
  use(host, exchange,
      Renew{take_needed_number(exchange.query, "fence"), take_lease(exchange.query, kDefaultLease)});
}

void release(ObjectHost& host, Exchange& exchange) {
  use(host, exchange, Unlock{take_needed_number(exchange.query, "fence")});
}

void inspect(ObjectHost& host, Exchange& exchange) { use(host, exchange, InspectLock()); }

// Nothing if the request says nothing of it.
std::optional<Followed> take_followed(QueryString& query) {
  const std::optional<std::string> tag = query.take("tag");
  const std::optional<std::string> prefix = query.take("prefix");
  const std::optional<std::string> share_text = query.take("share");
  const std::optional<client::Share> share = client::Share::parse(share_text.value_or("0/1"));
  if (!share || share->index >= share->count)
    query.fail("the parameter share must be INDEX/COUNT, such as 0/4");
  if (!share || (!tag && !prefix && !share_text)) return std::nullopt;
  if (tag && (prefix || share->count > 1)) query.fail("prefix and share can't go with a tag");
  if (const auto broken = broken_tag_limit(tag.value_or(prefix.value_or("any")))) query.fail(broken->message);
  return Followed{tag.value_or(""), prefix.value_or(""), share->index, share->count};
}

void save(ObjectHost& host, Exchange& exchange) {
  const std::string name = exchange.query.take_needed("name");
  const PositionValue value{.seq = take_needed_number(exchange.query, "seq"),
                            .followed = take_followed(exchange.query).value_or(Followed())};
  host.serve(exchange, fault_in_name(name), [&host, name, value](Caller caller) {
    return host.objects().save_position(std::move(caller), name, value);
  });
}

void look_up(ObjectHost& host, Exchange& exchange) {
  const std::string name = exchange.query.take_needed("name");
  const std::optional<Followed> expected = take_followed(exchange.query);
  host.serve(exchange, fault_in_name(name), [&host, name, expected](Caller caller) {
    return host.objects().get_position(std::move(caller), name, expected);
  });
}

}  // namespace

Routes lock_and_position_routes(const std::shared_ptr<ObjectHost>& host) {
  return {{"GET", "/v1/locks", on(host, inspect), Body::kRefused, "name"},
          {{"POST", Late::kLeases}, "/v1/locks/acquire", on(host, acquire), Body::kRefused, "name"},
          {{"POST", Late::kHasToken}, "/v1/locks/renew", on(host, renew), Body::kRefused, "name"},
          {{"POST", Late::kHasToken}, "/v1/locks/release", on(host, release), Body::kRefused, "name"},
          {"GET", "/v1/positions", on(host, look_up)},
          {{"PUT", Late::kHasToken}, "/v1/positions", on(host, save), Body::kRefused, "name"}};
}

}  // namespace metalog::http

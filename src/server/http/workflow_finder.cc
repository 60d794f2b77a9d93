#include "server/http/workflow_finder.h"

#include "common/security/token.h"
#include "server/workflows/roster/roster.h"
#include "server/workflows/roster/routing.h"
#include "server/workflows/roster/version_changes.h"

namespace metalog::http {
namespace {

using client::ErrorCode;

constexpr Duration kLongestIdle = 10min;

bool is_restored(const auto& reply) { return !reply && reply.error().code == ErrorCode::kRestored; }

// That concerns the finder's session, and the caller's may be younger.
client::Error just_restored() { return {.retry = true, .message = "the log has just been restored"}; }

struct Asker {
  void answer(const client::Reply<dispatcher::Candidates>& reply) {
    if (done) std::exchange(done, nullptr)(reply);
  }

  client::Callback<dispatcher::Candidates> done;
  boost::asio::steady_timer deadline;
};

}  // namespace

WorkflowFinder::Open& WorkflowFinder::begin_request() {
  if (!open_) open_.emplace(sessions_.connect(options_.dispatchers_password));
  ++open_->requests;
  return *open_;
}

void WorkflowFinder::end_request(bool was_restored) {
  --open_->requests;
  open_->is_void |= was_restored;
  timer_.expires_after(open_->is_void ? 0s : kLongestIdle);
  timer_.async_wait([this](const boost::system::error_code& cancelled) {
    if (!cancelled && open_ && open_->requests == 0) open_.reset();
  });
}

void WorkflowFinder::search(const Exchange& exchange, dispatcher::Query query,
                            const client::Callback<dispatcher::Candidates>& done) {
  const std::string& token = exchange.token;
  TenantId tenant{};
  if (options_.security != nullptr) {
    const Result<Rights> rights = check_token(options_.security->secrets(), token, unix_time_ms());
    if (!rights)
      return done(client::Error{.code = ErrorCode::kUnauthenticated, .message = rights.failure().message});
    query.readable = rights->read;
    tenant = tenant_of(token);
  }
  for (std::string& prefix : query.readable)
    prefix.insert(0, query.wants_schedules ? dispatcher::kSchedulesPrefix : "");
  if (std::ranges::none_of(query.readable, [&](Bytes it) {
        return it.starts_with(query.prefix) || query.prefix.starts_with(it);
      }))
    return done(client::Error{.code = ErrorCode::kForbidden,
                              .message = "the token may not read any tag with this prefix"});
  const client::Milliseconds timeout = exchange.timeout.value_or(client::Options().timeout);
  if (query.move_to.empty()) return search(static_cast<uint32_t>(tenant), std::move(query), timeout, done);
  read_registry([=, this](const client::Reply<dispatcher::Registry>& registry) mutable {
    if (!registry) return done(registry.error());
    query.routing = routing_by(*registry);
    if (registry->versions.empty() && options_.cluster_version() < kThirdClusterVersion)
      return done(dispatcher::versions_need_finalizing());
    if (!query.routing->has_version(query.prefix, query.move_to))
      return done(client::Error{.code = ErrorCode::kInvalid,
                                .message = "no function for this prefix has that version"});
    const std::string& from = query.version;
    const bool is_known = from.empty() || from == dispatcher::kNoVersion || !query.cursor.empty() ||
                          query.routing->has_version(query.prefix, from) ||
                          was_removed(*registry, query.prefix, from);
    is_known ? search(static_cast<uint32_t>(tenant), query, timeout, done)
             : search_if_any_has_version(static_cast<uint32_t>(tenant), query, timeout, done);
  });
}

// A misspelt version would match nothing, and its move would seem to have succeeded.
void WorkflowFinder::search_if_any_has_version(uint32_t tenant, const dispatcher::Query& query,
                                               client::Milliseconds timeout,
                                               const client::Callback<dispatcher::Candidates>& done) {
  const dispatcher::Query any{.prefix = query.prefix,
                              .version = query.version,
                              .readable = query.readable,
                              .wants_self_run = false,
                              .limit = 1};
  search(tenant, any, timeout / 2, [=, this](const client::Reply<dispatcher::Candidates>& found) {
    if (!found) return done(found);
    if (!found->found.empty() || !found->cursor.empty()) return search(tenant, query, timeout / 2, done);
    done(client::Error{
        .code = ErrorCode::kInvalid,
        .message = "no function or workflow with this prefix has the version " + query.version});
  });
}

void WorkflowFinder::count_by_version(client::Milliseconds timeout,
                                      const client::Callback<dispatcher::Candidates::Counts>& done) {
  read_registry([=, this](const client::Reply<dispatcher::Registry>& registry) {
    if (!registry) return done(registry.error());
    if (registry->versions.empty()) return done(dispatcher::Candidates::Counts());
    search(0, {.wants_counts = true, .routing = routing_by(*registry), .wants_self_run = false}, timeout,
           [done](const client::Reply<dispatcher::Candidates>& found) {
             found ? done(found->counts) : done(found.error());
           });
  });
}

void WorkflowFinder::read_registry(const client::Callback<dispatcher::Registry>& done) {
  dispatcher::read_registry(begin_request().log,
                            [=, this](const client::Reply<dispatcher::Registry>& registry) {
                              end_request(is_restored(registry));
                              is_restored(registry) ? done(just_restored()) : done(registry);
                            });
}

std::shared_ptr<const dispatcher::Routing> WorkflowFinder::routing_by(
    const dispatcher::Registry& registry) const {
  return std::make_shared<dispatcher::Routing>(functions_in_force(options_.dispatcher, registry));
}

void WorkflowFinder::search(uint32_t tenant, dispatcher::Query query, client::Milliseconds timeout,
                            const client::Callback<dispatcher::Candidates>& done) {
  const auto asker = std::make_shared<Asker>(Asker{done, boost::asio::steady_timer(sessions_.context())});
  asker->deadline.expires_after(timeout);
  asker->deadline.async_wait([weak = std::weak_ptr(asker)](const boost::system::error_code& /*cancelled*/) {
    if (const auto alive = weak.lock())
      alive->answer(client::Error{.retry = true, .message = "timed out while searching the workflows"});
  });
  const auto on_found = [this, asker](const auto& reply) {
    end_request(is_restored(reply));
    is_restored(reply) ? asker->answer(just_restored()) : asker->answer(reply);
  };
  begin_request().catalog.search(tenant, std::move(query), on_found, [asker] { return !asker->done; });
}

void WorkflowFinder::check_served(const std::string& id, const std::string& version,
                                  client::Milliseconds timeout,
                                  const std::function<void(std::optional<bool>)>& done) {
  client::Read latest = client::Read::latest(dispatcher::kRosterTag);
  latest.timeout = timeout;
  begin_request().log.read(latest, [=, this](const client::Reply<client::Page>& page) {
    end_request(is_restored(page));
    if (!page) return done(std::nullopt);
    const auto beat = page->empty() ? std::nullopt : dispatcher::Beat::parse(*page->first());
    if (version.empty() || !beat) return done(beat && beat->serves(id));
    read_registry([=, this](const client::Reply<dispatcher::Registry>& registry) {
      if (!registry) return done(std::nullopt);
      const auto routing = routing_by(*registry);
      const dispatcher::Function* function = routing->function_for(id, version);
      done(function != nullptr && !function->is_paused);
    });
  });
}

}  // namespace metalog::http

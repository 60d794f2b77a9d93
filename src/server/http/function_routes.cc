// The routes by which an admin registers workflows' functions, and sets their steps' limits.
#include "client/json/answers.h"
#include "common/base/json_view.h"
#include "common/wire/record.h"
#include "server/http/dating.h"
#include "server/http/function_url.h"
#include "server/http/workflow_finder.h"
#include "server/workflows/roster/version_changes.h"

namespace metalog::http {
namespace {

using client::ErrorCode;
using Counts = dispatcher::Candidates::Counts;
using dispatcher::Function;
using dispatcher::kNoVersion;
using dispatcher::Registry;
using Refusal = std::optional<client::Error>;

// Every heartbeat names them all.
constexpr size_t kMostFunctions = 100;
constexpr size_t kMostLimits = 100;
constexpr double kLeastRate = 1e-5;
constexpr double kMostRate = 1e5;
constexpr size_t kMostUrlBytes = 2 * kKiB;
constexpr uint64_t kMostConcurrency = 100'000;
constexpr uint32_t kLongestCallSeconds = 86'400;

// A function with this prefix may then be all that can serve the workflows from before those versions.
bool covers_versions(const Registry& registry, const std::string& prefix) {
  const auto first = registry.versions.lower_bound(prefix);
  return first != registry.versions.end() && first->first.starts_with(prefix);
}

// A function's version and share are null unless its prefix has versions. Its count is null unless it covers
// any, or if it is unknown.
Response answer_with_counts(const dispatcher::Options& file, const Registry& registry,
                            std::optional<Counts> counts) {
  std::string list;
  const auto add = [&](const Function& function, Bytes state) {
    const auto versions = registry.versions.find(function.prefix);
    const bool has_versions = versions != registry.versions.end();
    const std::string version(dispatcher::or_none(function.version));
    list += text(list.empty() ? "" : ",", R"({"prefix":)", json::quoted(function.prefix), R"(,"url":)",
                 json::quoted(function.url), R"(,"concurrency":)", function.concurrency,
                 R"(,"call_timeout":)", function.timeout / 1.0s, R"(,"state":")", state, R"(","version":)",
                 has_versions || state == "removed" ? json::quoted(dispatcher::unqualified(version)) : "null",
                 R"(,"share":)", has_versions ? text(versions->second.share_of(function.version)) : "null",
                 R"(,"workflows":)",
                 counts && (covers_versions(registry, function.prefix) || state == "removed")
                     ? text((*counts)[{function.prefix, version}])
                     : "null",
                 '}');
    if (counts) counts->erase({function.prefix, version});
  };
  for (const Function& function : file.functions)
    add(function, registry.pauses_the_files_functions() ? "paused" : "configured");
  for (const Function& function : functions_in_force({.defaults = file.defaults}, registry)) {
    const bool is_overridden = function.version.empty() &&
                               std::ranges::count(file.functions, function.prefix, &Function::prefix) > 0;
    add(function, is_overridden ? "overridden" : function.is_paused ? "paused" : "registered");
  }
  for (const auto& [key, count] : counts.value_or(Counts()))
    add({.prefix = key.first, .version = key.second == kNoVersion ? "" : key.second}, "removed");
  return {200, R"({"functions":[)" + list + "]}"};
}

Response answer_with_functions(const dispatcher::Options& file, const Registry& registry) {
  return answer_with_counts(file, registry, std::nullopt);
}

Response answer_with_limits(const dispatcher::Options& /*file*/, const Registry& registry) {
  const auto or_null = [](auto number) { return number > 0 ? text(number) : "null"; };
  std::string list;
  for (const dispatcher::Limit& limit : registry.limits) {
    list += text(list.empty() ? "" : ",", R"({"prefix":)", json::quoted(limit.prefix), R"(,"name":)",
                 json::quoted(limit.name), R"(,"concurrency":)", or_null(limit.concurrency),
                 R"(,"per_second":)", or_null(limit.per_second), '}');
  }
  return {200, R"({"limits":[)" + list + "]}"};
}

// Only the dispatchers may append to their tags, so it checks the caller's right itself. Null if it has
// answered.
std::shared_ptr<dispatcher::Log> begin(const ServerOptions& options, Exchange& exchange) {
  client::Session* session = exchange.begin_as_dispatcher(options);
  if (session == nullptr) return nullptr;
  if (exchange.rights(options).admin) return dated_log(*session, exchange);
  exchange.respond(failure(ErrorCode::kForbidden, "the token has no admin right"));
  return nullptr;
}

std::string take_change_id(Exchange& exchange) {
  const std::string key = exchange.take_id();
  return key.empty() ? text(random_id()) : key;
}

void serve(const ServerOptions& options, Exchange& exchange, const dispatcher::RegistryChange& change,
           Response (*render)(const dispatcher::Options&, const Registry&) = answer_with_functions) {
  const std::string id = take_change_id(exchange);
  const auto log = begin(options, exchange);
  if (!log) return;
  const auto done = exchange.answer(
      [&options, log, render](const Registry& registry) { return render(options.dispatcher, registry); });
  change ? change_registry(*log, id, change, done) : read_registry(*log, done);
}

// The finder has a session of its own, so the caller's may be gone by then, and `next` doesn't run.
void count_and_then(WorkflowFinder& finder, const Exchange& exchange, const client::Callback<Counts>& next) {
  finder.count_by_version(
      exchange.timeout.value_or(client::Options().timeout) / 2,
      [next, caller = std::weak_ptr(exchange.call.carrier)](const client::Reply<Counts>& counts) {
        if (const auto alive = caller.lock()) next(counts);
      });
}

// None at all stands for every workflow.
std::string take_prefix(const ServerOptions& options, QueryString& query, bool may_be_configured) {
  std::string prefix = query.take("prefix").value_or("");
  if (const auto broken = prefix.empty() ? std::nullopt : broken_tag_limit(prefix))
    query.fail(broken->message);
  if (const auto mistake = dispatcher::broken_prefix(prefix)) query.fail(*mistake);
  if (!may_be_configured && std::ranges::count(options.dispatcher.functions, prefix, &Function::prefix) > 0)
    query.fail("the configuration file has a function with this prefix: change it there");
  return prefix;
}

// Zero if there is none.
uint32_t take_concurrency(QueryString& query) {
  const std::optional<uint64_t> concurrency = query.take_number("concurrency");
  if (concurrency == 0U || concurrency > kMostConcurrency)
    query.fail(text("the concurrency must be from 1 to ", kMostConcurrency));
  return concurrency.value_or(0);
}

void list_functions(const ServerOptions& options, WorkflowFinder& finder, Exchange& exchange) {
  const auto log = begin(options, exchange);
  if (!log) return;
  const auto counts = std::make_shared<std::optional<Counts>>();
  const auto done = exchange.answer([&options, log, counts](const Registry& registry) {
    return answer_with_counts(options.dispatcher, registry, *counts);
  });
  count_and_then(finder, exchange, [=](const client::Reply<Counts>& counted) {
    if (counted) *counts = *counted;
    read_registry(*log, done);
  });
}

dispatcher::Registration take_registration(QueryString& query, const std::string& url) {
  const uint32_t concurrency = take_concurrency(query);
  const auto timeout = query.take_seconds("call_timeout", kLongestCallSeconds);
  if (url.size() > kMostUrlBytes || !is_utf8(url))
    query.fail(text("a URL is at most ", kMostUrlBytes, " bytes of UTF-8"));
  if (const auto parsed = FunctionUrl::parse(url); !parsed && !url.empty())
    query.fail(parsed.failure().message);
  if (timeout && *timeout < 100ms) query.fail("a call's timeout must be at least 0.1 s");
  return {url, concurrency, static_cast<uint64_t>(timeout.value_or(0ms).count())};
}

std::optional<uint32_t> take_share(QueryString& query, Bytes version) {
  const std::optional<uint64_t> share = query.take_number("share");
  if (share > 100U) query.fail("a share is a percentage, from 0 to 100");
  if (share && version.empty()) query.fail("a share needs a version");
  return share;
}

void register_function(const ServerOptions& options, Exchange& exchange) {
  QueryString& query = exchange.query;
  const std::string version = take_version(query, "version");
  const std::optional<uint32_t> share = take_share(query, version);
  const std::string prefix = take_prefix(options, query, !version.empty());
  const std::string url = share ? query.take("url").value_or("") : query.take_needed("url");
  if (share && url.empty()) {
    return serve(options, exchange, [=, &options](Registry& registry) {
      return set_share(options.dispatcher, registry, prefix, version, *share);
    });
  }
  if (version == kNoVersion) query.fail("the version `none` is the function that is registered without one");
  const dispatcher::Registration given = take_registration(query, url);
  serve(options, exchange, [=, &options](Registry& registry) -> Refusal {
    // Functions may register themselves as they start, and that must not end the pause of any workflow.
    const bool is_paused = std::ranges::any_of(
        functions_in_force(options.dispatcher, registry),
        [&](const Function& it) { return it.is_paused && prefix.starts_with(it.prefix); });
    dispatcher::Registration function = given;
    function.restore = is_paused ? 0 : registry.last_restore;
    if (!version.empty() && options.cluster_version() < kThirdClusterVersion)
      return dispatcher::versions_need_finalizing();
    version.empty() ? void(registry.functions[prefix] = function) : void(registry.versions[prefix]);
    size_t prefixes = registry.versions.size();
    for (const auto& each : registry.functions) prefixes += registry.versions.contains(each.first) ? 0 : 1;
    if (prefixes > kMostFunctions) {
      return client::Error{.code = ErrorCode::kTooLarge,
                           .message = text("at most ", kMostFunctions, " functions can be registered")};
    }
    return version.empty() ? std::nullopt
                           : register_version(options.dispatcher, registry, prefix, version, function, share);
  });
}

void remove_function(const ServerOptions& options, WorkflowFinder& finder, Exchange& exchange) {
  const std::string prefix = take_prefix(options, exchange.query, true);
  const std::string version(dispatcher::or_none(take_version(exchange.query, "version")));
  const bool force = exchange.query.take_flag("force");
  const std::string id = take_change_id(exchange);
  const auto log = begin(options, exchange);
  if (!log) return;
  const auto done = exchange.answer([&options, log](const Registry& registry) {
    return answer_with_functions(options.dispatcher, registry);
  });
  const auto remove = [=, &options](const client::Reply<Counts>& counts) {
    const auto change = [=, &options](Registry& registry) -> Refusal {
      const bool has_versions = registry.versions.contains(prefix);
      if (!covers_versions(registry, prefix) || !(has_versions || registry.functions.contains(prefix)))
        return remove_version(options.dispatcher, registry, prefix, version);
      if (version == kNoVersion && !registry.functions.contains(prefix))
        return client::Error{.code = ErrorCode::kInvalid,
                             .message = "only versions are registered for this prefix: name one"};
      if (!counts) return counts.error();
      const auto count = counts->find({prefix, version_of_prefix(registry, prefix, version)});
      if (count == counts->end()) return remove_version(options.dispatcher, registry, prefix, version);
      return client::Error{.code = ErrorCode::kInvalid,
                           .message = text("this version has unfinished workflows (", count->second,
                                           "): wait for them, move them, or force it")};
    };
    change_registry(*log, id, change, done);
  };
  force ? remove(Counts()) : count_and_then(finder, exchange, remove);
}

void resume_functions(const ServerOptions& options, Exchange& exchange) {
  serve(options, exchange, [](Registry& registry) {
    registry.resume();
    return Refusal();
  });
}

dispatcher::Limit take_limit(const ServerOptions& options, QueryString& query) {
  dispatcher::Limit limit{take_prefix(options, query, true), query.take_needed("name")};
  if (limit.name.size() > kMaxTagBytes || !is_utf8(limit.name))
    query.fail(text("a limit's name is at most ", kMaxTagBytes, " bytes of UTF-8"));
  return limit;
}

void erase_limit(Registry& registry, const dispatcher::Limit& limit) {
  std::erase_if(registry.limits,
                [&](const auto& it) { return it.prefix == limit.prefix && it.name == limit.name; });
}

void list_limits(const ServerOptions& options, Exchange& exchange) {
  serve(options, exchange, nullptr, answer_with_limits);
}

void set_limit(const ServerOptions& options, Exchange& exchange) {
  QueryString& query = exchange.query;
  dispatcher::Limit limit = take_limit(options, query);
  limit.concurrency = take_concurrency(query);
  if (const std::optional<std::string> rate = query.take("per_second")) {
    limit.per_second = json::View::of(*rate).number().value_or(0);
    if (limit.per_second < kLeastRate || limit.per_second > kMostRate)
      query.fail("per_second must be a number from 0.00001 to 100000");
  } else if (limit.concurrency == 0) {
    query.fail("a limit needs a concurrency, a rate as per_second, or both");
  }
  const auto change = [limit](Registry& registry) -> Refusal {
    erase_limit(registry, limit);
    registry.limits.push_back(limit);
    std::ranges::sort(registry.limits, {}, [](const auto& it) { return std::tie(it.prefix, it.name); });
    if (registry.limits.size() <= kMostLimits) return std::nullopt;
    return client::Error{.code = ErrorCode::kTooLarge,
                         .message = text("at most ", kMostLimits, " limits can be set")};
  };
  serve(options, exchange, change, answer_with_limits);
}

void remove_limit(const ServerOptions& options, Exchange& exchange) {
  const auto change = [limit = take_limit(options, exchange.query)](Registry& registry) {
    erase_limit(registry, limit);
    return Refusal();
  };
  serve(options, exchange, change, answer_with_limits);
}

}  // namespace

Routes function_routes(const ServerOptions& options, const std::shared_ptr<WorkflowFinder>& finder) {
  const auto with_options = [&](auto handle) { return std::bind_front(handle, std::cref(options)); };
  const auto finding = [&](auto handle) {
    return [&options, finder, handle](Exchange& exchange) { handle(options, *finder, exchange); };
  };
  return {{"GET", "/v1/functions", finding(list_functions), Body::kRefused, WorkflowFinder::kAffinity},
          {{"PUT", Late::kReplaces}, "/v1/functions", with_options(register_function)},
          {{"DELETE", Late::kReplaces},
           "/v1/functions",
           finding(remove_function),
           Body::kRefused,
           WorkflowFinder::kAffinity},
          {{"POST", Late::kReplaces}, "/v1/functions/resume", with_options(resume_functions)},
          {"GET", "/v1/limits", with_options(list_limits)},
          {{"PUT", Late::kReplaces}, "/v1/limits", with_options(set_limit)},
          {{"DELETE", Late::kReplaces}, "/v1/limits", with_options(remove_limit)}};
}

}  // namespace metalog::http

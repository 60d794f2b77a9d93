// The routes by which an admin registers workflows' functions, and sets their steps' limits.
#include "client/json/answers.h"
#include "common/base/json_view.h"
#include "common/wire/record.h"
#include "server/http/dating.h"
#include "server/http/function_url.h"
#include "server/workflows/roster/registry.h"

namespace metalog::http {
namespace {

using client::ErrorCode;
using dispatcher::Function;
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

std::string json_of(const Function& function, Bytes state) {
  return text(R"({"prefix":)", json::quoted(function.prefix), R"(,"url":)", json::quoted(function.url),
              R"(,"concurrency":)", function.concurrency, R"(,"call_timeout":)", function.timeout / 1.0s,
              R"(,"state":")", state, R"("})");
}

Response answer_with_functions(const dispatcher::Options& file, const Registry& registry) {
  std::string list;
  for (const Function& function : file.functions)
    list += (list.empty() ? "" : ",") +
            json_of(function, registry.pauses_the_files_functions() ? "paused" : "configured");
  for (const auto& [prefix, given] : registry.functions) {
    const Function function =
        functions_in_force({.defaults = file.defaults}, Registry{{{prefix, given}}}).front();
    const bool is_overridden = std::ranges::count(file.functions, prefix, &Function::prefix) > 0;
    list += (list.empty() ? "" : ",") + json_of(function, is_overridden                ? "overridden"
                                                          : !registry.is_paused(given) ? "registered"
                                                                                       : "paused");
  }
  return {200, R"({"functions":[)" + list + "]}"};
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

// Only the dispatchers may append to their tags, so it checks the caller's right itself.
void serve(const ServerOptions& options, Exchange& exchange, const dispatcher::RegistryChange& change,
           Response (*render)(const dispatcher::Options&, const Registry&) = answer_with_functions) {
  const std::string key = exchange.take_id();
  client::Session* session = exchange.begin_as_dispatcher(options);
  if (session == nullptr) return;
  if (!exchange.rights(options).admin)
    return exchange.respond(failure(ErrorCode::kForbidden, "the token has no admin right"));
  const auto log = dated_log(*session, exchange);
  const auto done = exchange.answer(
      [&options, log, render](const Registry& registry) { return render(options.dispatcher, registry); });
  if (!change) return read_registry(*log, done);
  change_registry(*log, key.empty() ? text(random_id()) : key, change, done);
}

// None at all stands for every workflow.
std::string take_prefix(const ServerOptions& options, QueryString& query, bool may_be_configured) {
  std::string prefix = query.take("prefix").value_or("");
  if (const auto broken = prefix.empty() ? std::nullopt : broken_tag_limit(prefix))
    query.fail(broken->message);
  if (prefix.ends_with('*')) query.fail("a prefix is plain text, so leave the * out");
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

void list_functions(const ServerOptions& options, Exchange& exchange) { serve(options, exchange, nullptr); }

void register_function(const ServerOptions& options, Exchange& exchange) {
  QueryString& query = exchange.query;
  const std::string prefix = take_prefix(options, query, false);
  const std::string url = query.take_needed("url");
  const uint32_t concurrency = take_concurrency(query);
  const auto timeout = query.take_seconds("call_timeout", kLongestCallSeconds);
  if (url.size() > kMostUrlBytes || !is_utf8(url))
    query.fail(text("a URL is at most ", kMostUrlBytes, " bytes of UTF-8"));
  if (const auto parsed = FunctionUrl::parse(url); !parsed && !url.empty())
    query.fail(parsed.failure().message);
  if (timeout && *timeout < 100ms) query.fail("a call's timeout must be at least 0.1 s");
  serve(options, exchange, [=, &options](Registry& registry) -> Refusal {
    // Functions may register themselves as they start, and that must not end the pause of any workflow.
    const bool is_paused = std::ranges::any_of(
        functions_in_force(options.dispatcher, registry),
        [&](const Function& it) { return it.is_paused && prefix.starts_with(it.prefix); });
    registry.functions[prefix] = {url, concurrency, static_cast<uint64_t>(timeout.value_or(0ms).count()),
                                  is_paused ? 0 : registry.last_restore};
    if (registry.functions.size() <= kMostFunctions) return std::nullopt;
    return client::Error{.code = ErrorCode::kTooLarge,
                         .message = text("at most ", kMostFunctions, " functions can be registered")};
  });
}

void remove_function(const ServerOptions& options, Exchange& exchange) {
  serve(options, exchange, [prefix = take_prefix(options, exchange.query, true)](Registry& registry) {
    registry.functions.erase(prefix);
    return Refusal();
  });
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

Routes function_routes(const RouteContext& context) {
  const auto with_options = [&](auto handle) { return std::bind_front(handle, std::cref(context.options)); };
  return {{"GET", "/v1/functions", with_options(list_functions)},
          {{"PUT", Late::kReplaces}, "/v1/functions", with_options(register_function)},
          {{"DELETE", Late::kReplaces}, "/v1/functions", with_options(remove_function)},
          {{"POST", Late::kReplaces}, "/v1/functions/resume", with_options(resume_functions)},
          {"GET", "/v1/limits", with_options(list_limits)},
          {{"PUT", Late::kReplaces}, "/v1/limits", with_options(set_limit)},
          {{"DELETE", Late::kReplaces}, "/v1/limits", with_options(remove_limit)}};
}

}  // namespace metalog::http

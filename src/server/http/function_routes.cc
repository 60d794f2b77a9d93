// The routes by which an admin registers workflows' functions.
#include "client/json/answers.h"
#include "common/security/token.h"
#include "common/wire/record.h"
#include "server/http/function_url.h"
#include "server/http/route.h"
#include "server/workflows/registry.h"

namespace metalog::http {
namespace {

using client::ErrorCode;
using dispatcher::Function;
using dispatcher::Registry;
using Refusal = std::optional<client::Error>;

// Every heartbeat names them all.
constexpr size_t kMostFunctions = 100;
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
    list += (list.empty() ? "" : ",") + json_of(function, "configured");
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

// Only the dispatchers may append to their tags, so it checks the caller's right itself.
void serve(const ServerOptions& options, Exchange& exchange, const dispatcher::RegistryChange& change) {
  const std::string key = exchange.take_id();
  if (!exchange.has_sound_parameters()) return;
  if (options.security != nullptr) {
    const Result<Rights> rights = check_token(options.security->secrets(), exchange.token, unix_time_ms());
    if (!rights || !rights->admin)
      return exchange.respond(failure(ErrorCode::kForbidden, "the token has no admin right"));
  }
  const Sessions::Held held =
      exchange.sessions.connect(options.dispatchers_password, exchange.mark.value_or(client::Mark()));
  client::Session* session = exchange.session = held.get();
  exchange.call.carrier = held;
  const auto log = std::make_shared<dispatcher::SessionLog>(
      *session, exchange.timeout.value_or(client::Options().timeout));
  const auto done = exchange.answer([&options, log](const Registry& registry) {
    return answer_with_functions(options.dispatcher, registry);
  });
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

void list_functions(const ServerOptions& options, Exchange& exchange) { serve(options, exchange, nullptr); }

void register_function(const ServerOptions& options, Exchange& exchange) {
  QueryString& query = exchange.query;
  const std::string prefix = take_prefix(options, query, false);
  const std::string url = query.take_needed("url");
  const std::optional<uint64_t> concurrency = query.take_number("concurrency");
  const auto timeout = query.take_seconds("call_timeout", kLongestCallSeconds);
  if (url.size() > kMostUrlBytes || !is_utf8(url))
    query.fail(text("a URL is at most ", kMostUrlBytes, " bytes of UTF-8"));
  if (const auto parsed = FunctionUrl::parse(url); !parsed && !url.empty())
    query.fail(parsed.failure().message);
  if (concurrency == 0U || concurrency > kMostConcurrency)
    query.fail(text("the concurrency must be from 1 to ", kMostConcurrency));
  if (timeout && *timeout < 100ms) query.fail("a call's timeout must be at least 0.1 s");
  serve(options, exchange, [=](Registry& registry) -> Refusal {
    registry.functions[prefix] = {url, concurrency.value_or(0),
                                  static_cast<uint64_t>(timeout.value_or(0ms).count()),
                                  registry.last_restore};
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
    for (auto& [prefix, function] : registry.functions) function.restore = registry.last_restore;
    return Refusal();
  });
}

}  // namespace

Routes function_routes(const RouteContext& context) {
  const auto with_options = [&](auto handle) { return std::bind_front(handle, std::cref(context.options)); };
  return {{"GET", "/v1/functions", with_options(list_functions)},
          {"PUT", "/v1/functions", with_options(register_function)},
          {"DELETE", "/v1/functions", with_options(remove_function)},
          {"POST", "/v1/functions/resume", with_options(resume_functions)}};
}

}  // namespace metalog::http

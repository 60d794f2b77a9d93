#include "server/workflows/registry.h"

#include <nlohmann/json.hpp>

#include "server/workflows/request_parts.h"

namespace metalog::dispatcher {

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Registration, url, concurrency, timeout_ms, restore)

namespace {

constexpr Bytes kChangePrefix = "functions/";

// Its scheme, host and port.
Bytes origin_of(Bytes url) { return url.substr(0, url.find_first_of("/?", url.find("//") + 2)); }

// Earlier releases let any client append here.
Registry parse(const client::Record& record) {
  Registry registry{.seq = record.seq};
  if (record.tag != kRegistryTag || !record.id.starts_with(kChangePrefix)) return registry;
  try {
    nlohmann::json::parse(record.data).at("functions").get_to(registry.functions);
  } catch (const nlohmann::json::exception&) {
    registry.functions.clear();
  }
  return registry;
}

// An empty registry isn't held. Once it is trimmed, only a conflict tells the tag's last record.
void change_after(uint64_t trimmed, Log& log, const std::string& id, const RegistryChange& change,
                  const Callback<Registry>& done) {
  read_registry(log, [=, &log](const Reply<Registry>& old) {
    if (!old) return done(old);
    Registry registry = *old;
    if (const auto refusal = change(registry)) return done(*refusal);
    const auto on_reply = [=, &log](const Reply<client::Appended>& reply) {
      if (reply && !registry.functions.empty()) {
        // If this fails, the next change releases those records.
        return log.release({.tag = kRegistryTag, .before = reply->seq},
                           [=](const auto& /*reply*/) { done(registry); });
      }
      if (reply) return done(registry);
      if (reply.error().code == ErrorCode::kIdReused) return done(old);
      if (reply.error().code != ErrorCode::kConflict) return done(reply.error());
      change_after(reply.error().seq, log, id, change, after(reply.error(), done));
    };
    log.append_one({.tag = kRegistryTag,
                    .data = nlohmann::json{{"functions", registry.functions}}.dump(),
                    .id = text(kChangePrefix, id),
                    .if_last = registry.seq != 0 ? registry.seq : trimmed,
                    .hold = registry.functions.empty() ? client::Hold::kRelease : client::Hold::kHold},
                   on_reply);
  });
}

}  // namespace

void read_registry(Log& log, const Callback<Registry>& done) {
  log.read(client::Read::latest(kRegistryTag), [&log, done](const Reply<client::Page>& page) {
    if (!page && page.error().code != ErrorCode::kTrimmed) return done(page.error());
    const Registry found = page && !page->empty() ? parse(*page->first()) : Registry();
    log.erasures(UINT64_MAX, [found, done](const Reply<std::string>& reply) {
      if (!reply) return done(reply.error());
      done(Registry{found.functions, found.seq,
                    static_cast<uint64_t>(decode<wire::ErasedTags>(*reply).value().last_restore)});
    });
  });
}

void change_registry(Log& log, const std::string& id, const RegistryChange& change,
                     const Callback<Registry>& done) {
  change_after(0, log, id, change, done);
}

std::vector<Function> functions_in_force(const Options& file, const Registry& registry) {
  std::vector<Function> functions = file.functions;
  for (const auto& [prefix, given] : registry.functions) {
    if (std::ranges::count(file.functions, prefix, &Function::prefix) > 0) continue;
    const auto neighbour = std::ranges::find(file.functions, origin_of(given.url),
                                             [](const Function& it) { return origin_of(it.url); });
    Function& function = functions.emplace_back(neighbour == file.functions.end() ? Function() : *neighbour);
    function.prefix = prefix;
    function.url = given.url;
    function.is_paused = registry.is_paused(given);
    function.concurrency = given.concurrency != 0 ? given.concurrency : file.defaults.concurrency;
    function.timeout =
        given.timeout_ms != 0 ? Duration(std::chrono::milliseconds(given.timeout_ms)) : file.defaults.timeout;
  }
  return functions;
}

}  // namespace metalog::dispatcher

#include "server/workflows/roster/registry.h"

#include <nlohmann/json.hpp>

#include "server/ordering/incarnations.h"
#include "server/workflows/base/fan_out.h"
#include "server/workflows/history/request_parts.h"

namespace metalog::dispatcher {

NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Registration, url, concurrency, timeout_ms, restore)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Version, function, share)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Versions, by_name, current)
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(Limit, prefix, name, concurrency, per_second)

namespace {

// Its scheme, host and port.
Bytes origin_of(Bytes url) { return url.substr(0, url.find_first_of("/?", url.find("//") + 2)); }

// Earlier releases let any client append here.
Registry parse(const client::Record& record) {
  Registry registry{.seq = record.seq};
  if (record.tag != kRegistryTag || !record.id.starts_with(kChangePrefix)) return registry;
  try {
    const auto content = nlohmann::json::parse(record.data);
    content.at("functions").get_to(registry.functions);
    content.at("limits").get_to(registry.limits);
    if (content.contains("versions")) content.at("versions").get_to(registry.versions);
    if (content.contains("removed")) content.at("removed").get_to(registry.removed);
    registry.resumed = content.value("resumed", uint64_t{0});
  } catch (const nlohmann::json::exception&) {
    return {.seq = record.seq};
  }
  return registry;
}

std::string format(const Registry& registry) {
  nlohmann::json content{{"functions", registry.functions}, {"limits", registry.limits}};
  if (!registry.versions.empty()) content["versions"] = registry.versions;
  if (!registry.removed.empty()) content["removed"] = registry.removed;
  if (registry.resumed != 0) content["resumed"] = registry.resumed;
  return content.dump();
}

// An empty registry isn't held. Once it is trimmed, only a conflict tells the tag's last record.
void change_after(uint64_t trimmed, Log& log, const std::string& id, const RegistryChange& change,
                  const Callback<Registry>& done) {
  read_registry(log, [=, &log](const Reply<Registry>& old) {
    if (!old) return done(old);
    Registry registry = *old;
    if (const auto refusal = change(registry)) return done(*refusal);
    // A function's instances all register the same. The winner's record shuts out every call older than these
    // too.
    if (const auto late = log.refuse_if_late(std::max(old->seq, trimmed)))
      return registry == *old ? done(old) : done(*late);
    const auto on_reply = [=, &log](const Reply<client::Appended>& reply) mutable {
      if (reply) registry.as_of = std::max(registry.as_of, reply->seq);
      if (reply && !registry.is_empty()) {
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
                    .data = format(registry),
                    .id = text(kChangePrefix, id),
                    .if_last = registry.seq != 0 ? registry.seq : trimmed,
                    .hold = registry.is_empty() ? client::Hold::kRelease : client::Hold::kHold},
                   on_reply);
  });
}

void announce(Log& log, const Registry& registry, const Callback<Registry>& done) {
  log.partitions([=, &log](const Reply<std::string>& reply) {
    if (!reply) return done(reply.error());
    std::vector<std::string> tags = decode<wire::Partitions>(*reply).value().note_tags;
    std::erase(tags, "");
    const auto tell = [&log, tags, id = text(kChangePrefix, registry.as_of)](size_t index,
                                                                             const FanOut::Finish& finish) {
      log.append_one({.tag = tags[index], .id = id}, [finish](const Reply<client::Appended>& told) {
        finish(told ? std::nullopt : std::optional(told.error()));
      });
    };
    FanOut::run(tags.size(), tell, [=](const auto& error) { error ? done(*error) : done(registry); });
  });
}

void read_after(uint64_t tail, Log& log, const Callback<Registry>& done) {
  log.read(client::Read::latest(kRegistryTag), [=, &log](const Reply<client::Page>& page) {
    if (!page && page.error().code != ErrorCode::kTrimmed) return done(page.error());
    Registry found = page && !page->empty() ? parse(*page->first()) : Registry();
    found.as_of = tail;
    log.erasures(UINT64_MAX, [found, done](const Reply<std::string>& reply) mutable {
      if (!reply) return done(reply.error());
      found.last_restore = static_cast<uint64_t>(decode<wire::ErasedTags>(*reply).value().last_restore);
      done(found);
    });
  });
}

}  // namespace

uint32_t Versions::share_of(const std::string& version) const {
  if (version != current) return by_name.contains(version) ? by_name.at(version).share : 0;
  uint32_t rest = 100;
  for (const auto& [name, other] : by_name) rest -= std::min(rest, other.share);
  return rest;
}

bool Registry::pauses_the_files_functions() const {
  return pauses_every_function(last_restore) && resumed != last_restore;
}

void Registry::resume() {
  if (pauses_the_files_functions()) resumed = last_restore;
  for (auto& [prefix, function] : functions) function.restore = last_restore;
  for (auto& [prefix, each] : versions) {
    for (auto& [name, version] : each.by_name) version.function.restore = last_restore;
  }
}

void read_registry(Log& log, const Callback<Registry>& done) {
  log.read(client::Read::tail(), [&log, done](const Reply<client::Page>& tail) {
    tail ? read_after(tail->upto, log, done) : done(tail.error());
  });
}

void change_registry(Log& log, const std::string& id, const RegistryChange& change,
                     const Callback<Registry>& done) {
  change_after(0, log, id, change, [&log, done](const Reply<Registry>& changed) {
    changed ? announce(log, *changed, in_doubt(done)) : done(changed);
  });
}

std::vector<Function> functions_in_force(const Options& file, const Registry& registry) {
  std::vector<Function> functions = file.functions;
  for (Function& function : functions) function.is_paused = registry.pauses_the_files_functions();
  const auto add = [&](const std::string& prefix, const Registration& given) -> Function& {
    const auto neighbour = std::ranges::find(file.functions, origin_of(given.url),
                                             [](const Function& it) { return origin_of(it.url); });
    Function& function = functions.emplace_back(neighbour == file.functions.end() ? Function() : *neighbour);
    function.prefix = prefix;
    function.url = given.url;
    function.is_paused = registry.is_paused(given);
    function.concurrency = given.concurrency != 0 ? given.concurrency : file.defaults.concurrency;
    function.timeout =
        given.timeout_ms != 0 ? Duration(std::chrono::milliseconds(given.timeout_ms)) : file.defaults.timeout;
    return function;
  };
  for (const auto& [prefix, given] : registry.functions) {
    if (std::ranges::count(file.functions, prefix, &Function::prefix) == 0) add(prefix, given);
  }
  // The current version comes last, so that a canary whose share grows keeps its IDs.
  for (const bool is_current : {false, true}) {
    for (const auto& [prefix, versions] : registry.versions) {
      for (const auto& [name, version] : versions.by_name) {
        if ((name == versions.current) != is_current) continue;
        Function& function = add(prefix, version.function);
        function.version = name;
        function.share = versions.share_of(name);
      }
    }
  }
  return functions;
}

}  // namespace metalog::dispatcher

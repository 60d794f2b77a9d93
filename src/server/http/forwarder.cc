#include "server/http/forwarder.h"

#include <sys/mman.h>
#include <unistd.h>

#include <sstream>

#include "common/security/certificates.h"
#include "server/objects/queue.h"

namespace metalog::http {
namespace {

constexpr Duration kForwardingTime = 10s;
// A commit must follow the call that got its turn.
constexpr Duration kGraceForCommits = 1s;
constexpr client::Milliseconds kPatience = 800ms;
constexpr size_t kMostKeys = 16'384;

std::string target_for(const Request& request) {
  std::string target = request.path + "?forwarded=true";
  std::istringstream query(request.query);
  for (std::string parameter; std::getline(query, parameter, '&');) {
    if (!parameter.starts_with("timeout=") && !parameter.starts_with("wait="))
      target.append("&").append(parameter);
  }
  return target;
}

}  // namespace

Forwarder::Forwarder(const RouteContext& context)
    : context_(context.sessions.context()), options_(context.options) {
  for (const std::string& address : options_.listed_engines) peers_.push_back({address});
}

void Forwarder::note_race(const std::string& key) {
  const Time now = monotonic_now();
  if (now >= next_pruning_) {
    next_pruning_ = now + kForwardingTime;
    std::erase_if(raced_at_,
                  [&](const auto& raced) { return raced.second + kForwardingTime + kGraceForCommits < now; });
  }
  if (raced_at_.size() < kMostKeys) raced_at_[key] = now;
}

bool Forwarder::forward(Exchange& exchange, const Forwarding& how, const std::function<void()>& otherwise,
                        const std::function<void(const client::ApiAnswer&)>& on_jobs) {
  const auto raced = raced_at_.find(how.key);
  const Time now = monotonic_now();
  if (raced == raced_at_.end() ||
      now > raced->second + kForwardingTime + (how.is_commit ? kGraceForCommits : 0s))
    return false;
  Peer* peer = choose(how.key, now);
  if (peer == nullptr) return false;
  if (!peer->sessions) connect(*peer);
  const Sessions::Held session = peer->sessions.value().for_call(exchange.token);
  const Request& request = exchange.request;
  const client::Milliseconds timeout = std::min(kPatience, exchange.timeout.value_or(kPatience));
  session->api(
      {"POST", target_for(request) + how.more_parameters, request.body, exchange.take_id(), 0ms, timeout,
       true},
      [this, peer, otherwise, on_jobs, waits = exchange.call.blocking, respond = exchange.respond,
       carrier = carriers_.insert(carriers_.end(), session)](const client::Reply<client::ApiAnswer>& answer) {
        using enum client::ErrorCode;
        const Sessions::Held asked = std::move(*carrier);
        carriers_.erase(carrier);
        if (waits && answer && answer->body == objects::kNoJobs) return otherwise();
        if (answer && answer->body.starts_with(R"({"jobs":[{)")) on_jobs(*answer);
        if (answer || answer.error().code == kConflict)
          return Exchange::answer_through(asked.get(), respond, answer_as_given)(answer);
        const client::Error& error = answer.error();
        if (error.code == kUnavailable || error.code == kRestored) {
          peer->shunned_until = monotonic_now() + kForwardingTime;
          peer->sessions.reset();  // The secret may have changed.
        }
        error.outcome == client::Outcome::kUnknown ? respond(failure(error)) : otherwise();
      });
  return true;
}

Forwarder::Peer* Forwarder::choose(const std::string& key, Time now) {
  Peer* best = nullptr;
  size_t best_score = 0;
  for (Peer& peer : peers_) {
    const size_t score = std::hash<std::string>()(peer.address + key);
    if (now < peer.shunned_until || score < best_score) continue;
    best = &peer;
    best_score = score;
  }
  return best == nullptr || best->address == options_.own_address ? nullptr : best;
}

// A client takes its authorities from a file. If that can't be made, calls fail, and are served here.
void Forwarder::connect(Peer& peer) {
  client::Options options{.endpoints = {peer.address}, .retry = false};
  if (options_.security != nullptr) {
    peer.authorities = Fd(memfd_create("authorities", MFD_CLOEXEC));
    const Secrets secrets = options_.security->secrets();
    for (const Secret& secret : secrets.all()) {
      const std::string certificate = authority_certificate(secret);
      std::ignore = write(peer.authorities.get(), certificate.data(), certificate.size());
    }
    options.endpoints = {"tls://" + peer.address};
    options.ca_file = text("/proc/self/fd/", peer.authorities.get());
  }
  peer.sessions.emplace(context_, std::move(options));
}

}  // namespace metalog::http

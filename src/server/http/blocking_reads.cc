#include "server/http/blocking_reads.h"

#include "server/runtime/system.h"

namespace metalog::http {
namespace {

constexpr Duration kReviewPeriod = 500ms;
// A session is left once it has one abandoned read for so many that are awaited. That bounds both what the
// engine keeps in vain, and the reads that each hang-up has sent again.
constexpr size_t kAwaitedForAnAbandoned = 2;

}  // namespace

struct BlockingReads::Wait {
  std::string token;
  std::string tag;
  std::string id;
  std::string prefix;
  client::Read read;  // `send` points its views at the above.
  Time until;
  Send send_on;
  Sessions::Held session;
};

std::shared_ptr<void> BlockingReads::start(const std::string& token, const client::Read& read, Send send_on) {
  auto wait = std::make_shared<Wait>(Wait{token, std::string(read.tag), std::string(read.id),
                                          std::string(read.prefix), read, monotonic_now() + read.wait,
                                          std::move(send_on)});
  if (waits_.empty()) review_soon();
  waits_.push_back(wait);
  send(*wait);
  return wait;
}

void BlockingReads::send(Wait& wait) {
  client::Read& read = wait.read;
  read.tag = wait.tag;
  read.id = wait.id;
  read.prefix = wait.prefix;
  wait.session = sessions_.for_blocking_read(wait.token);
  wait.send_on(*wait.session, read);
}

void BlockingReads::review_soon() {
  timer_.expires_after(kReviewPeriod);
  timer_.async_wait([this](const boost::system::error_code& cancelled) {
    if (!cancelled) review();
  });
}

void BlockingReads::review() {
  std::erase_if(waits_, [](const std::weak_ptr<Wait>& wait) { return wait.expired(); });
  if (waits_.empty()) return;
  review_soon();
  std::map<const client::Session*, std::vector<Wait*>> by_session;
  for (const std::weak_ptr<Wait>& weak : waits_) {
    const std::shared_ptr<Wait> wait = weak.lock();
    by_session[wait->session.get()].push_back(wait.get());
  }
  std::vector<Wait*> moving;
  for (const auto& [session, waits] : by_session) {
    if (session->pending() > waits.size() + waits.size() / kAwaitedForAnAbandoned)
      moving.insert(moving.end(), waits.begin(), waits.end());
  }
  // All those sessions close first, so that none is chosen again.
  for (Wait* wait : moving) wait->session.reset();
  for (Wait* wait : moving) {
    wait->read.wait =
        std::chrono::ceil<client::Milliseconds>(std::max(wait->until - monotonic_now(), Duration(1ms)));
    send(*wait);
  }
}

}  // namespace metalog::http

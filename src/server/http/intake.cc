#include "server/http/intake.h"

#include <boost/asio/io_context.hpp>
#include <boost/asio/post.hpp>
#include <boost/asio/steady_timer.hpp>

#include "common/security/token.h"
#include "server/http/needs.h"

namespace metalog::http {
namespace {

constexpr size_t kFilesOfASession = 2;  // Both ends of its connection.

}  // namespace

class Intake::Ticket : public WorkLine::Place, public std::enable_shared_from_this<Ticket> {
 public:
  Ticket(Intake& intake, Request request, Respond respond, const Needs& needs)
      : intake_(intake),
        request_(std::move(request)),
        respond_(std::move(respond)),
        needs_(needs),
        timer_(intake.sessions_.context()) {
    if (intake.has_tokens_) tenant = tenant_of(token_ = request_.token.value());
    size_bytes = needs.gathered_bytes;
  }

  void begin(const std::optional<client::Mark>& mark, client::Milliseconds timeout) {
    timeout_ = timeout;
    if (mark && !take_files()) return finish(failure(lacks_files()));
    needs_.charge ? charge(mark) : await_memory();
  }

  void on_memory() {
    timer_.cancel();
    intake_.gathering_.insert(shared_from_this());
    handle();
  }

  bool is_blocking() const { return call_.blocking; }

 private:
  static client::Error lacks_files() {
    return overloaded("the engine has too many calls with a mark in progress");
  }

  WorkLine& line() const { return intake_.lines_.at(static_cast<size_t>(needs_.work)); }

  bool take_files() {
    if (!slot_.take(intake_.budgets_.calls, tenant, kFilesOfASession, began_) ||
        !place_.take(intake_.budgets_.connections, {}, kFilesOfASession, began_))
      return false;
    slot_.pin();
    place_.pin();
    return true;
  }

  // One call under its own token meets the tenant's quota, and shows its mark.
  void charge(const std::optional<client::Mark>& mark) {
    const Sessions::Held session =
        mark ? intake_.sessions_.connect(token_, *mark) : intake_.sessions_.for_call(token_);
    call_.carrier = session;
    client::Read read = client::Read::tail();
    read.timeout = timeout_;
    session->read(read, [weak = weak_from_this()](const client::Reply<client::Page>& tail) {
      if (const auto self = weak.lock()) tail ? self->await_memory() : self->finish(failure(tail.error()));
    });
  }

  void await_memory() {
    call_ = {};
    if (size_bytes == 0) return handle();
    line().join(*this);
    intake_.admit_soon();
    // In a long line, each call would otherwise begin with too little time to finish.
    timer_.expires_after((began_ + timeout_ - monotonic_now()) / 2);
    timer_.async_wait([weak = weak_from_this()](const boost::system::error_code& /*cancelled*/) {
      const auto self = weak.lock();
      if (!self || !self->is_linked()) return;
      self->intake_.admit();  // The thread may have stalled while there was room.
      if (!self->is_linked()) return;
      self->unlink();
      self->finish(failure(overloaded("the engine has too many large calls in progress")));
    });
  }

  void handle() {
    request_.waited = monotonic_now() - began_;
    Call call =
        intake_.handle_(request_, QueryString(request_.query), [weak = weak_from_this()](Response response) {
          if (const auto self = weak.lock()) self->finish(std::move(response));
        });
    if (!respond_) return;
    call_ = std::move(call);
    if (call_.blocking) slot_.offer();
  }

  void on_evicted() {
    shared_from_this()->finish(in_place_of({}, lacks_files(), may_have_effect(request_.method)));
  }

  void finish(Response response) {
    if (!respond_) return;
    const Respond respond = std::exchange(respond_, nullptr);
    slot_.release();
    place_.release();
    if (intake_.gathering_.erase(shared_from_this()) > 0) {
      line().release(*this);
      intake_.admit_soon();
    }
    respond(std::move(response));
  }

  Intake& intake_;
  Request request_;
  Respond respond_;  // Null once it has been called.
  const Needs needs_;
  std::string token_;
  const Time began_ = monotonic_now();
  client::Milliseconds timeout_{};
  Budget::Reservation slot_{[this] { on_evicted(); }};
  Budget::Reservation place_{[this] { on_evicted(); }};
  boost::asio::steady_timer timer_;
  Call call_;
};

Intake::Intake(Sessions& sessions, Budgets& budgets, bool has_tokens, Handle handle)
    : sessions_(sessions),
      budgets_(budgets),
      has_tokens_(has_tokens),
      handle_(std::move(handle)),
      lines_{WorkLine(budgets.work_bytes), WorkLine(budgets.work_bytes), WorkLine(budgets.work_bytes),
             WorkLine(budgets.work_bytes)} {}

Call Intake::serve(const Request& request, const Respond& respond) {
  QueryString query(request.query);
  const Needs needs = needs_of(request, query);
  if (query.count("mark") == 0 && !needs.charge && needs.gathered_bytes == 0)
    return handle_(request, std::move(query), respond);
  const std::optional<client::Mark> mark = query.take_mark("mark");
  const client::Milliseconds timeout = query.take_seconds("timeout").value_or(client::Options().timeout);
  if (query.has_mistake())
    return handle_(request, QueryString(request.query), respond);  // It is refused there.
  const auto ticket = std::make_shared<Ticket>(*this, request, respond, needs);
  ticket->begin(mark, timeout);
  return {ticket, ticket->is_blocking()};
}

// A handler may answer before it returns, so admitting the next at once could nest without end.
void Intake::admit_soon() {
  if (std::exchange(will_admit_, true)) return;
  boost::asio::post(sessions_.context(), [this] {
    will_admit_ = false;
    admit();
  });
}

void Intake::admit() {
  for (WorkLine& line : lines_) {
    while (WorkLine::Place* place = line.admit_next())
      static_cast<Ticket*>(place)->shared_from_this()->on_memory();
  }
}

}  // namespace metalog::http

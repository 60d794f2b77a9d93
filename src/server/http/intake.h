// Admits a call of the API, whether it came over HTTP or as a client's `Call`. Before its handler runs, it
// has its tenant's files for a session of its own, has been counted against the tenant's rate, and has memory
// for what the handler gathers.
#pragma once

#include <set>

#include "server/http/connection.h"
#include "server/http/query.h"
#include "server/http/sessions.h"
#include "server/http/work_line.h"

namespace metalog::http {

class Intake {
 public:
  using Handle = std::function<Call(const Request&, QueryString, const Respond&)>;

  // The sessions and the budgets must outlive it.
  Intake(Sessions& sessions, Budgets& budgets, bool has_tokens, Handle handle);

  // As Service::serve.
  Call serve(const Request& request, const Respond& respond);

 private:
  class Ticket;

  void admit_soon();
  void admit();

  Sessions& sessions_;
  Budgets& budgets_;
  const bool has_tokens_;
  const Handle handle_;
  std::array<WorkLine, 4> lines_;  // By Work.
  // Reads can't be taken back. So a call keeps its memory until its handler ends, even if its caller has
  // gone.
  std::set<std::shared_ptr<Ticket>> gathering_;
  bool will_admit_ = false;
};

}  // namespace metalog::http

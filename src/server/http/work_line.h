// Shares the memory that one thread's handlers gather. A call that doesn't fit waits behind its tenant's
// others, and tenants take turns.
#pragma once

#include <boost/intrusive/list.hpp>
#include <list>
#include <map>

#include "common/wire/tenant.h"

namespace metalog::http {

class WorkLine {
 public:
  // Destroying one that waits takes it out of the line.
  struct Place
      : boost::intrusive::list_base_hook<boost::intrusive::link_mode<boost::intrusive::auto_unlink>> {
    TenantId tenant{};
    size_t size_bytes = 0;
  };

  // Tenants that hold next to nothing may take as much again, and their small calls once more.
  explicit WorkLine(size_t limit_bytes) : limit_bytes_(limit_bytes) {}

  void join(Place& place);
  // Takes the next that fits out of the line. It holds its bytes until `release`. Null if there is none.
  Place* admit_next();
  void release(const Place& place);

 private:
  struct Account {
    size_t held_bytes = 0;
    bool has_turn = false;
    boost::intrusive::list<Place, boost::intrusive::constant_time_size<false>> waiting;
  };

  bool has_room(const Account& account, size_t size_bytes) const;
  void forget_if_idle(TenantId tenant);

  const size_t limit_bytes_;
  size_t held_bytes_ = 0;
  std::map<TenantId, Account> accounts_;
  std::list<TenantId> turns_;
};

}  // namespace metalog::http

// No history shows a loan before its run uses it, so no search can find a lost dispatcher's loans. Each
// dispatcher therefore states beforehand how many places it may lend at each gate, and until when those may
// be in use. Once it is gone, the others leave that many alone until then.
#pragma once

#include "server/workflows/base/context.h"

namespace metalog::dispatcher {

class LoanBook {
 public:
  using IsAlive = std::function<bool(const std::string& name, uint64_t boot)>;

  // One dispatcher's statement. It replaces that boot's entries with a lower serial.
  struct Entry {
    std::string name;
    uint64_t boot = 0;
    uint64_t serial = 0;
    uint64_t until_ms = 0;
    std::map<uint64_t, uint32_t> places;  // By gate.
  };

  LoanBook(Context& context, IsAlive is_alive) : context_(context), is_alive_(std::move(is_alive)) {}

  // So many places may be lent there from now on, which includes those that are lent already.
  void set_wish(uint64_t gate, uint32_t places);
  // As much of that as the log has, for a loan that may be in use until that time of the log.
  uint32_t allowance(uint64_t gate, uint64_t until_ms) const;
  // Returns when to poll again.
  Time poll();
  // Tries once to state the wishes as they are. Nothing may be lent afterwards.
  void close(std::function<void()> done);

  // Call it whenever a dispatcher may have left.
  void read() { read(expiry_of_loans()); }
  bool is_reading() const { return reads_ > 0; }
  // Those that dispatchers which are gone may have lent.
  uint32_t lost_places_at(uint64_t gate) const;

 private:
  struct Known : Entry {
    uint64_t seq = 0;
  };

  // Of all that an entry which was written now would cover.
  Expiry expiry_of_loans() const;
  void write(std::function<void()> done);
  // If the tag can't be read, it is reading until `needed_until`.
  void read(std::optional<Expiry> needed_until);
  void take(const client::Record& record);
  void release_expired();

  Context& context_;
  const IsAlive is_alive_;
  std::map<uint64_t, uint32_t> wishes_;
  std::map<uint64_t, uint32_t> stated_;  // Whichever of its entries counts, that has at least these,
  uint64_t stated_until_ms_ = 0;         // for at least so long.
  uint64_t sent_until_ms_ = 0;
  uint64_t serial_ = 0;
  Time renew_at_ = kNever;
  Time rest_until_{};
  bool is_writing_ = false;
  bool is_closed_ = false;

  std::map<uint64_t, Known> entries_;  // By boot.
  uint64_t position_ = 0;
  uint64_t last_held_ = 0;  // The newest entry, until this dispatcher has released it.
  size_t reads_ = 0;
  Time release_at_ = kNever;
};

}  // namespace metalog::dispatcher

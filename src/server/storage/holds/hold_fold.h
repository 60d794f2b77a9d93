// Applies a tag's events and commands to its stored hold, a page at a time. A busy tag has millions of them,
// so a fold can be kept, and then goes on from where it was.
#pragma once

#include "server/storage/holds/hold_events.h"

namespace metalog::storage {

class HoldFold {
 public:
  explicit HoldFold(const Hold& stored) : hold_(stored) {}

  // The pages come in order. A command that comes again changes nothing.
  void add(const HoldPage& page);
  Hold at_trim(SeqNum trimmed_before) const;
  // The record that began the hold, if forgettings were ordered while it was on its way. Otherwise zero.
  SeqNum crossed_beginning() const { return crossed_beginning_; }

 private:
  Hold hold_;
  // As in release 0.4.0, a give-up also cuts the later holds that aren't renewing. So it is applied only at
  // the next one that is, and this stands for all that wait.
  std::optional<GiveUp> waiting_;
  SeqNum given_up_before_;  // Since the hold began. Unlike the floor, it is the same in each pass.
  std::vector<DatedEnd> dated_ends_;
  SeqNum crossed_beginning_;
};

}  // namespace metalog::storage

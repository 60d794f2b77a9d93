// The messages that an actor has sent in this turn, gathered by destination.
#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <deque>
#include <vector>

#include "common/wire/address.h"
#include "common/wire/message.h"

namespace metalog {

class Outbox {
 public:
  // What messages may take after their turn. An engine sets these by its memory.
  struct Limits {
    // The room in all mailbags. An engine has one for each client of its busiest turn, and each may once have
    // carried a large page.
    size_t kept_bytes = 64 * kMiB;
    // Answers that clients have yet to take, with their unfinished requests. Past it, the driver closes those
    // that have the most.
    size_t client_bytes = 256 * kMiB;
  };

  template <class T>
  void send(Address to, const T& message) {
    append_message(stream_to(to), message);
  }

  // Small items join the turn's bundle of their kind, which may leave after later messages of other kinds.
  template <Bundled T>
  void send(Address to, const T& item) {
    Mailbag& mailbag = use(to);
    if (bundle::most_bytes(item) > kLargestBundledBytes) {
      close_bundles(mailbag);
      return append_message(mailbag.stream, item);
    }
    if (!mailbag.bundles) mailbag.bundles = std::make_unique<Bundles>();
    BundleWriter& bundle = (*mailbag.bundles)[T::kType - kFirstBundleType];
    bundle.add(item);
    if (bundle.full()) close_bundles(mailbag);
  }

  // For building messages in place. The reference holds until the turn ends.
  Buffer& stream_to(Address to) { return use(to).stream; }

  // For drivers: calls `deliver(Address, Buffer&, uint32_t)` for each destination, in the order of first use,
  // with about the number of its messages. It may swap the buffer for another.
  template <class Deliver>
  void drain(Deliver deliver) {
    for (size_t i = 0; i < used_.size(); ++i) {
      Mailbag& mailbag = mailbags_[i];
      close_bundles(mailbag);
      if (!mailbag.stream.empty()) deliver(mailbag.to, mailbag.stream, mailbag.uses);
      recycle(mailbag);
    }
    used_.clear();
  }

  Limits limits;

 private:
  // Beyond this, copying an item out of a bundle costs more than a message of its own.
  static constexpr size_t kLargestBundledBytes = 4 * kKiB;

  static constexpr int kGuessBits = 8;
  static constexpr uint64_t kSpread = 0x9e3779b97f4a7c15;

  using Bundles = std::array<BundleWriter, kBundleTypes>;

  struct Mailbag {
    Address to{};
    Buffer stream;
    std::unique_ptr<Bundles> bundles;
    size_t kept_bytes = 0;
    uint32_t uses = 0;  // In this turn.
  };

  Mailbag& use(Address to) {
    // An actor often sends to a few in turn, so a guess saves most searches.
    Mailbag*& guess = guesses_[static_cast<uint64_t>(to) * kSpread >> (64 - kGuessBits)];
    if (guess == nullptr || guess->to != to || guess->uses == 0) guess = &find(to);
    ++guess->uses;
    return *guess;
  }
  Mailbag& find(Address to);
  static void close_bundles(Mailbag& mailbag);
  void recycle(Mailbag& mailbag);

  std::deque<Mailbag> mailbags_;
  boost::unordered_flat_map<Address, Mailbag*> used_;
  std::array<Mailbag*, 1 << kGuessBits> guesses_{};
  size_t kept_bytes_ = 0;  // The room in all mailbags, between turns.
};

}  // namespace metalog

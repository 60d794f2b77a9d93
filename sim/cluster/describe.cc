#include "sim/cluster/describe.h"

#include <algorithm>
#include <boost/core/demangle.hpp>
#include <typeinfo>

#include "common/wire/admin.h"
#include "common/wire/connectivity.h"
#include "common/wire/feed.h"
#include "common/wire/panel.h"
#include "common/wire/reading.h"
#include "common/wire/report.h"
#include "common/wire/scan.h"
#include "common/wire/shard.h"
#include "common/wire/witness.h"
#include "server/ordering/entry.h"
#include "server/sequencer/raft/messages.h"
#include "server/storage/pages/mirror_messages.h"
#include "server/storage/replica/messages.h"

namespace metalog::sim {
namespace {

class Printer {
 public:
  explicit Printer(const World& world) : world_(world) {}
  std::string result() const { return out_.str(); }

  template <class T>
  void print_named(const T& value) {
    const std::string name = boost::core::demangle(typeid(T).name());
    out_ << name.substr(name.rfind(':') + 1);
    print(value);
  }

  template <class... Types>
  bool print_as_one_of(const Message& message) {
    return ((message.as<Types>() && (print_named(*message.as<Types>()), true)) || ...);
  }

  template <class... Types>
  bool print_as_bundle_of(const Message& message) {
    (message.for_each<Types>([&](const Types& item) { print_named(item); }), ...);
    return is_bundle(message.type);
  }

 private:
  void print(Address address) {
    const auto host = std::ranges::find(world_.hosts(), address, &Host::address);
    out_ << (host == world_.hosts().end() ? text(address) : (*host)->name());
  }

  void print_number(uint64_t number) {
    if (number == UINT64_MAX) {
      out_ << "max";
    } else if (number >> 48 != 0) {  // A random ID or a hash, which a few digits tell apart.
      out_ << "~" << std::hex << (number >> 48) << std::dec;
    } else {
      out_ << number;
    }
  }

  void print_bytes(Bytes bytes) {
    const bool readable = std::ranges::all_of(bytes, [](char byte) { return byte >= ' ' && byte <= '~'; });
    out_ << (readable && bytes.size() < 100 ? text('"', bytes, '"') : text("<", bytes.size(), " bytes>"));
  }

  template <class T>
  void print(const T& value) {
    if constexpr (codec::kIs<T, Counter> || requires { value.value + 0; }) {
      print_number(value.value);
    } else if constexpr (std::is_same_v<T, Duration>) {
      out_ << value / 1ms << "ms";
    } else if constexpr (codec::Scalar<T>) {
      print_number(static_cast<uint64_t>(value));
    } else if constexpr (codec::Text<T>) {
      print_bytes(value);
    } else if constexpr (codec::kIs<T, std::optional>) {
      value ? print(*value) : void(out_ << "-");
    } else if constexpr (codec::kIs<T, std::variant>) {
      std::visit([&](const auto& held) { print_named(held); }, value);
    } else if constexpr (codec::kIs<T, std::vector>) {
      out_ << "[";
      for (const auto& item : value) print_item(item, &item == value.data());
      out_ << "]";
    } else {
      out_ << "{";
      boost::pfr::for_each_field(value,
                                 [&](const auto& field, size_t index) { print_item(field, index == 0); });
      out_ << "}";
    }
  }

  template <class T>
  void print_item(const T& value, bool first) {
    if (!first) out_ << " ";
    print(value);
  }

  const World& world_;
  std::ostringstream out_;
};

}  // namespace

std::string describe_message(const World& world, const Message& message) {
  using namespace storage;
  using namespace wire;
  Printer printer(world);
  const bool known =
      printer.print_as_one_of<Append, Appended, Read, Scan, Page, Trim, Admin, Done, Error>(message) ||
      printer.print_as_bundle_of<ShardAppend, ShardAppendReply, Fetch, FetchReply>(message) ||
      printer.print_as_one_of<Replicate, Pull, Pulled, PullMarkers, PulledMarkers, Forward>(message) ||
      printer.print_as_one_of<PullErased, PulledErased, ReadyToForget, Warmth>(message) ||
      printer.print_as_one_of<PageRound, PageRoundDone, PullPages, PulledPages>(message) ||
      printer.print_as_one_of<AskErasureCount, TellErasureCount>(message) ||
      printer.print_as_one_of<AddLink, LinkAdded, AskOutcome, TellOutcome, AskEnded, TellEnded>(message) ||
      printer.print_as_one_of<Verify, Verified, AskReading, TellReading, PauseStream>(message) ||
      printer.print_as_one_of<raft::VoteRequest, raft::VoteReply, raft::AppendEntries, raft::Snapshot>(
          message) ||
      printer.print_as_one_of<raft::AppendEntriesReply, raft::Resign, Witness, Witnessed>(message) ||
      printer.print_as_one_of<Keep, Kept, AskKept, TellKept, raft::Retract>(message) ||
      printer.print_as_one_of<Subscribe, CatchUp, Update, SnapshotPiece, HintsUp, HintsDown>(message) ||
      printer.print_as_one_of<Probe, ProbeReply, Presence, NotLeading, Disconnected, AskSeen, Seen>(
          message) ||
      printer.print_as_one_of<BarrierRequest, BarrierReply, RelayLoad, Report, AdminRequest, AdminReply>(
          message);
  return known ? printer.result() : text("type ", int{message.type}, ", ", message.body.size(), " bytes");
}

std::string describe_entry(const World& world, Bytes entry) {
  const std::optional<Entry> decoded = decode_entry(entry);
  if (!decoded) return "malformed";
  Printer printer(world);
  std::visit([&](const auto& held) { printer.print_named(held); }, *decoded);
  return printer.result();
}

}  // namespace metalog::sim

// One node's connections. A frame is a u32 size, a u32 count, the items, and padding in place of records.
#pragma once

#include <sys/epoll.h>

#include <array>
#include <cstdint>
#include <cstring>
#include <span>
#include <string>
#include <vector>

#include "options.h"

namespace metalog::skeleton {

inline constexpr double kNever = 1e18;

// In milliseconds, like every time here.
double now();

enum class Kind : uint8_t {
  kFetch,
  kFetched,
  kAppend,
  kClaim,
  kCopy,
  kReport,
  kPropose,
  kAccept,
  kBarrier,
  kPastBarrier,
  kOrdered
};

struct Item {
  Kind kind{};
  uint8_t shard = 0;
  uint16_t relay = 0;
  uint32_t id = 0;      // Of a function, a barrier round or a cut.
  uint32_t length = 0;  // Of a shard's log.
};
static_assert(sizeof(Item) == 12);

struct Peer {
  int socket = -1;
  std::vector<Item> items;  // For the next frame.
  size_t padding_bytes = 0;
  double gap = 0;  // The least time between frames.
  double next_frame_at = 0;
  std::string received;
  std::string unsent;
};

class Network {
 public:
  // Blocks until this node is connected to all that it talks with. Throws std::runtime_error.
  Network(const Options& options, const std::vector<std::string>& hosts, int self);

  int self() const { return self_; }
  int size() const { return static_cast<int>(peers_.size()); }
  Peer& peer(int node) { return peers_[node]; }

  void put(int to, Item item, size_t padding_bytes = 0) {
    peers_[to].items.push_back(item);
    peers_[to].padding_bytes += padding_bytes;
  }
  // Sends what is due, and returns when more will be.
  double flush();

  // Waits until something comes, or at most `until`, and calls `handle(sender, item)` for each item.
  template <class Handle>
  void receive(double until, Handle handle) {
    for (const epoll_event& event : wait(until)) {
      const auto from = static_cast<int>(event.data.u32);
      if (!read_from(peers_[from])) continue;
      std::string& bytes = peers_[from].received;
      size_t at = 0;
      for (Header header; has_frame(bytes, at, header); at += header.size_bytes) {
        for (uint32_t i = 0; i < header.count; ++i) {
          Item item;
          std::memcpy(&item, &bytes[at + sizeof header + i * sizeof item], sizeof item);
          handle(from, item);
        }
      }
      bytes.erase(0, at);
    }
  }

 private:
  struct Header {
    uint32_t size_bytes = 0;
    uint32_t count = 0;
  };

  static bool has_frame(const std::string& bytes, size_t at, Header& header) {
    if (bytes.size() - at < sizeof header) return false;
    std::memcpy(&header, &bytes[at], sizeof header);
    return bytes.size() - at >= header.size_bytes;
  }

  bool are_linked(int lower, int higher) const;
  void adopt(int socket, int node);
  std::span<const epoll_event> wait(double until);
  bool read_from(Peer& peer);

  const Options& options_;
  const int self_;
  const int poller_;
  std::vector<Peer> peers_;
  std::array<epoll_event, 256> events_{};
  std::vector<char> buffer_;
};

}  // namespace metalog::skeleton

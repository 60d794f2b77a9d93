// How a connection between two loops begins. The side that dials sends a PeerHello, and waits for the answer.
#pragma once

#include "common/wire/member.h"
#include "common/wire/message.h"

namespace metalog::wire {

inline constexpr uint32_t kPeerMagic = 0x444f4e4d;  // "MNOD"
inline constexpr uint16_t kPeerVersion = 7;

// Opens every version's hello, so a mismatch can be named.
struct Greeting {
  uint32_t magic = 0;
  uint16_t version = 0;
};

struct PeerHello {
  static constexpr uint8_t kType = 240;
  Greeting greeting{kPeerMagic, kPeerVersion};
  ClusterId cluster{};
  Address from{};
  BootId boot{};
  Address to{};  // Zero only asks which cluster this is, for an engine that knows nothing but a seed.
};

// Another process runs under the name of the one that dialed.
struct NameTaken {
  std::string host;  // That process's.
  BootId named{};    // The boot that the answering node's metalog gives the name to,
  MetaIndex as_of;   // as of this entry.
};

struct PeerWelcome {
  static constexpr uint8_t kType = 241;
  ClusterId cluster{};
  BootId boot{};
  std::vector<Member> seeds;       // Only if asked which cluster this is.
  std::optional<NameTaken> taken;  // If so, the connection ends.
};

struct PeerRefusal {
  static constexpr uint8_t kType = 242;
  std::string reason;
};

// Asks a loop whether it still runs, since another boot has come under its name.
struct Ping {
  static constexpr uint8_t kType = 243;
  BootId newcomer{};
};

struct Pong {
  static constexpr uint8_t kType = 244;
  BootId newcomer{};
};

// The sender holds a newer secret than the one that this connection was made with.
struct KeyProof {
  static constexpr uint8_t kType = 247;
  Bytes proof;
};

}  // namespace metalog::wire

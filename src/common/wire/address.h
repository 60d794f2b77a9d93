// Who a message is from or for: one loop of one node, or one client connection.
#pragma once

#include <cstdint>
#include <ostream>

#include "common/base/hash.h"

namespace metalog {

enum class Role : uint8_t { kNone, kSequencer, kStorage, kEngine, kRelay, kClient };

// 8 bits of role, 48 that name the node, and 8 of loop. Zero means nobody.
enum class Address : uint64_t {};

constexpr Address make_address(Role role, uint64_t node, uint8_t loop = 0) {
  return Address{uint64_t{static_cast<uint8_t>(role)} << 56 | (node << 16 >> 8) | loop};
}
// Sequencers, storage nodes and relays are named by the configuration. Engines draw a number at boot.
inline Address address_of(Role role, Bytes name, uint8_t loop = 0) {
  return make_address(role, hash64(name), loop);
}
constexpr Role role_of(Address address) { return static_cast<Role>(static_cast<uint64_t>(address) >> 56); }
constexpr uint8_t loop_of(Address address) { return static_cast<uint8_t>(address); }
// The address of another loop of the same node. Loop 0 stands for the node.
constexpr Address with_loop(Address address, uint8_t loop) {
  return Address{(static_cast<uint64_t>(address) & ~uint64_t{0xff}) | loop};
}

inline std::ostream& operator<<(std::ostream& out, Address address) {
  return out << std::hex << static_cast<uint64_t>(address) << std::dec;
}

}  // namespace metalog

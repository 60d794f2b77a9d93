#pragma once

#include <string>

#include "common/wire/address.h"

namespace metalog {

// A sequencer, storage node or relay. Engines are not members: they come and go.
struct Member {
  Address address(uint8_t loop = 0) const { return address_of(role, name, loop); }
  bool operator==(const Member&) const = default;

  std::string name;
  Role role = Role::kNone;
  std::string endpoint;  // host:port, where other nodes reach it.
  std::string domain;    // Nodes that may fail together share one.
  uint8_t loops = 1;
};

// Why a boot halts when the metalog names a later boot in its place.
inline constexpr const char* kDisplaced =
    "another process has taken this node's name, while this one didn't answer: run each node only once";

}  // namespace metalog

// Messages and metalog entries as text, for traces. Fields are in the order of their structs.
#pragma once

#include <string>

#include "sim/world/world.h"

namespace metalog::sim {

std::string describe_message(const World& world, const Message& message);
std::string describe_entry(const World& world, Bytes entry);

}  // namespace metalog::sim

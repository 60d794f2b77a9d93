// From an engine's answers to the client's types. Each gives nothing if the message is another, or malformed.
#pragma once

#include "common/wire/message.h"
#include "metalog/types.h"

namespace metalog::client {

// It points into the message.
std::optional<Page> page_of(const Message& answer);
std::optional<Appended> appended_of(const Message& answer);
std::optional<std::string> result_of(const Message& answer);
std::optional<HeldPage> held_page_of(const Message& answer);
// From the result of the command.
Reply<Erased> erased_of(const Reply<std::string>& result, uint64_t upto);

}  // namespace metalog::client

// From an engine's answers to the client's types. Each gives nothing if the message is another, or malformed.
#pragma once

#include "common/wire/client.h"
#include "metalog/types.h"

namespace metalog::client {

// It points into the message.
inline std::optional<Page> page_of(const wire::Page& message) {
  size_t count = 0;
  Item item;
  for (Bytes rest = message.items; !rest.empty(); ++count) {
    if (!take_item(rest, item)) return std::nullopt;
  }
  Page page(message.items, count);
  page.upto = message.upto.value;
  page.next = message.next.value;
  page.more = message.more;
  return page;
}

inline std::optional<Page> page_of(const Message& answer) {
  const auto message = answer.as<wire::Page>();
  return message ? page_of(*message) : std::nullopt;
}

std::optional<Appended> appended_of(const Message& answer);
std::optional<std::string> result_of(const Message& answer);
std::optional<HeldPage> held_page_of(const Message& answer);
std::optional<ApiAnswer> api_answer_of(const Message& answer);
std::optional<Date> date_of(const Message& answer);
std::optional<Erased> erased_of(const Message& answer, SeqNum upto);

// For a purge that needs an operator.
Error blocked_by(std::string_view waiting_for);
// For an error that ends the wait for a command which has taken effect.
Error failure_of_wait(Error error);
// Whether a trim's result says that its tags have yet to be forgotten.
bool awaits_forgetting(Bytes result);

}  // namespace metalog::client

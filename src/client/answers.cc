#include "client/answers.h"

#include "common/wire/admin.h"
#include "common/wire/hold.h"

namespace metalog::client {

std::optional<Appended> appended_of(const Message& answer) {
  const auto message = answer.as<wire::Appended>();
  return message ? std::optional(Appended{message->seq.value, message->duplicate}) : std::nullopt;
}

std::optional<std::string> result_of(const Message& answer) {
  const auto message = answer.as<wire::Done>();
  return message ? std::optional(std::string(message->result)) : std::nullopt;
}

Reply<Erased> erased_of(const Reply<std::string>& result, uint64_t upto) {
  if (!result) return result.error();
  const auto completion = decode<wire::Completion>(*result);
  if (!completion)
    return Error{.outcome = Outcome::kUnknown, .message = "the sequencer's answer is malformed"};
  return Erased{upto, completion->done, completion->waiting_for};
}

std::optional<HeldPage> held_page_of(const Message& answer) {
  const auto message = answer.as<wire::Done>();
  auto listed = message ? decode<wire::HeldPage>(message->result) : std::nullopt;
  if (!listed) return std::nullopt;
  HeldPage page{.cursor = std::move(listed->cursor)};
  for (wire::HeldTag& held : listed->tags) {
    page.tags.push_back({std::move(held.tag), held.first.value, held.time_ms, held.records, held.bytes});
  }
  return page;
}

}  // namespace metalog::client

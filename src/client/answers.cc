#include "client/answers.h"

#include "common/wire/admin.h"
#include "common/wire/call.h"
#include "common/wire/date.h"
#include "common/wire/hold.h"

namespace metalog::client {
namespace {

template <class T>
std::optional<T> result_as(const Message& answer) {
  const auto message = answer.as<wire::Done>();
  return message ? decode<T>(message->result) : std::nullopt;
}

}  // namespace

std::optional<Appended> appended_of(const Message& answer) {
  const auto message = answer.as<wire::Appended>();
  return message ? std::optional(Appended{message->seq.value, message->duplicate}) : std::nullopt;
}

std::optional<std::string> result_of(const Message& answer) {
  const auto message = answer.as<wire::Done>();
  return message ? std::optional(std::string(message->result)) : std::nullopt;
}

std::optional<ApiAnswer> api_answer_of(const Message& answer) {
  const auto message = answer.as<wire::CallAnswer>();
  if (!message) return std::nullopt;
  return ApiAnswer{message->status, std::string(message->body), message->reach.value};
}

std::optional<Date> date_of(const Message& answer) {
  const auto date = result_as<wire::Date>(answer);
  if (!date) return std::nullopt;
  return Date{date->tail_before.value, date->tail.value, date->trimmed_before.value};
}

std::optional<Erased> erased_of(const Message& answer, SeqNum upto) {
  if (const auto blocked = result_as<wire::BlockedPurge>(answer))
    return Erased{upto.value, false, blocked->completion.waiting_for, true};
  const auto completion = result_as<wire::Completion>(answer);
  if (!completion) return std::nullopt;
  return Erased{upto.value, completion->done, completion->waiting_for};
}

Error blocked_by(std::string_view waiting_for) {
  return {.retry = true, .message = "it is waiting for " + std::string(waiting_for)};
}

bool awaits_forgetting(Bytes result) {
  const auto completion = decode<wire::Completion>(result);
  return completion && !completion->done;
}

Error failure_of_wait(Error error) {
  error.outcome = Outcome::kUnknown;
  error.message = "it was accepted, but the wait for its end failed: " + error.message;
  return error;
}

std::optional<HeldPage> held_page_of(const Message& answer) {
  auto listed = result_as<wire::HeldPage>(answer);
  if (!listed) return std::nullopt;
  HeldPage page{.cursor = std::move(listed->cursor)};
  for (wire::HeldTag& held : listed->tags) {
    page.tags.push_back({std::move(held.tag), held.first.value, held.time_ms, held.records, held.bytes});
  }
  return page;
}

}  // namespace metalog::client

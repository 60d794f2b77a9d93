// The commands of common/wire/admin.h, through a client.
#pragma once

#include "common/base/result.h"
#include "common/base/text.h"
#include "common/wire/admin.h"
#include "metalog/client.h"

namespace metalog {

// A failure that may pass has the number EAGAIN.
template <class Answer>
Result<Answer> ask_sequencer(client::Client& client, const wire::Command& command,
                             std::optional<Answer> (*read)(Bytes) = decode<Answer>) {
  const client::Reply<std::string> reply = client.admin(encoded(command));
  if (!reply) {
    const client::Error& error = reply.error();
    return Failure{text(name_of(error.code), ": ", error.message), error.retry ? EAGAIN : EINVAL};
  }
  std::optional<Answer> answer = read(*reply);
  if (!answer) return Failure{"the cluster's answer is malformed: is it of another version?"};
  return *std::move(answer);
}

}  // namespace metalog

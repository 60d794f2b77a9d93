// Starts, signals, cancels and retries workflows, for the command line and HTTP. docs/formats/workflows.md
// has the records. Values are JSON text, and are recorded as they are spelled. Each callback may run at once.
#pragma once

#include "server/workflows/base/log.h"
#include "server/workflows/history/traits.h"

namespace metalog::dispatcher {

struct Addressee {
  std::string id;  // The workflow's.
  // Over HTTP the caller may be long gone, so every append is dated by when its request arrived.
  std::optional<client::Passed> passed{};
  // The tail when the call began. A cancellation leaves a workflow alone that may have started later.
  std::optional<uint64_t> upto{};
};

struct StartOptions {
  std::string name;  // That its function must have.
  Traits traits;
  std::string key;           // Its steps' keys depend on it, so a reused ID can have new ones.
  std::string witness;       // A further tag for its input.
  bool is_restored = false;  // It may have run in a part of the log that a restore has lost.
};

enum class Cancel : uint8_t {
  kAsk,        // Its function is called, and may compensate.
  kStopSteps,  // The same, but only undos and operations that say so are spared.
  kForce,      // It ends at once, and its function isn't called.
};

// The value is false if the workflow had been started before, whatever its input was. If it was run without
// the cluster so far, the cluster runs it from now on.
void start_workflow(Log& log, const Addressee& to, std::string_view input, const StartOptions& options,
                    const Callback<bool>& done);
// Without a `signal_id`, the caller mustn't repeat it.
void signal_workflow(Log& log, const Addressee& to, std::string_view event, std::string_view value,
                     std::string_view signal_id, const Callback<client::Appended>& done);
// The value is false if it had ended before.
void cancel_workflow(Log& log, const Addressee& to, std::string_view reason, Cancel how, Callback<bool> done);
// It refuses further signals, and keeps those that it has. The value is false if it has ended.
void close_signals(Log& log, const Addressee& to, const Callback<bool>& done);
// Has its function called now. The value is false if it has ended.
void retry_workflow(Log& log, const Addressee& to, const Callback<bool>& done);
// The function with that version serves it from its next call on. `upto` is its last record, as the caller
// has read it. The value is false if it has ended.
void move_workflow(Log& log, const Addressee& to, std::string_view version, const Callback<bool>& done);
// The same as a retry, after it has abandoned the claims at which the workflow halts, if any.
void abandon_claims_and_retry(Log& log, const Addressee& to, const Callback<bool>& done);

}  // namespace metalog::dispatcher

// Records a failed call in its workflow's history.
#pragma once

#include "server/workflows/base/context.h"

namespace metalog::dispatcher {

// `done` runs whether or not that has worked.
void record_failure(Context& context, const std::string& id, const Answer& answer, uint16_t attempt,
                    const std::function<void()>& done);

}  // namespace metalog::dispatcher

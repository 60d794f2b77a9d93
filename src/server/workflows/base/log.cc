#include "server/workflows/base/log.h"

#include "common/wire/admin.h"

namespace metalog::dispatcher {

void Log::status(Callback<wire::ClusterStatus> done) {
  admin(encoded(wire::Command(wire::StatusCommand())),
        [done = std::move(done)](const Reply<std::string>& reply) {
          if (!reply) return done(reply.error());
          // Only an earlier release answers in another form.
          done(decode<wire::ClusterStatus>(*reply).value_or(wire::ClusterStatus()));
        });
}

}  // namespace metalog::dispatcher

#include "server/workflows/log.h"

#include "common/wire/admin.h"

namespace metalog::dispatcher {

void Log::cluster_version(Callback<ClusterVersion> done) {
  admin(encoded(wire::Command(wire::StatusCommand())),
        [done = std::move(done)](const Reply<std::string>& reply) {
          if (!reply) return done(reply.error());
          const auto status = decode<wire::ClusterStatus>(*reply);
          // Only an earlier release answers in another form.
          done(status ? status->supplement.version : kFirstClusterVersion);
        });
}

}  // namespace metalog::dispatcher

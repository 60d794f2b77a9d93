#include "common/base/release.h"

#include <cerrno>

#include "common/base/text.h"

namespace metalog {

const SoftwareRelease& this_release() {
  static const SoftwareRelease kRelease{METALOG_VERSION, kThirdClusterVersion};
  return kRelease;
}

Status SoftwareRelease::check_supports(ClusterVersion version) const {
  if (version <= newest) return {};
  return Failure{text("metalog ", name, " is too old: it supports cluster versions up to ", newest,
                      ", and the cluster was upgraded to ", version, ". Install a newer release here"),
                 EPROTO};
}

}  // namespace metalog

// A cluster's version says which formats its nodes write. docs/formats/changing.md has the rules.
#pragma once

#include <string>

#include "common/base/result.h"
#include "common/base/types.h"

namespace metalog {

using ClusterVersion = Counter<struct ClusterVersionName, uint32_t>;

// A cluster's version unless its metalog says otherwise. Each later one gets a name here, for its gates.
inline constexpr ClusterVersion kFirstClusterVersion{1};   // Release 0.4.0.
inline constexpr ClusterVersion kSecondClusterVersion{2};  // Release 0.5.0.
inline constexpr ClusterVersion kThirdClusterVersion{3};   // Release 0.6.0.

struct SoftwareRelease {
  bool operator==(const SoftwareRelease&) const = default;
  // Fails with EPROTO if it is too old for that. A node must then halt, and leave its files alone.
  Status check_supports(ClusterVersion version) const;

  std::string name;
  ClusterVersion newest;  // It supports all versions up to this one.
};

// The one that this program is of.
const SoftwareRelease& this_release();

}  // namespace metalog

// The settings that delete or move data, as `metalog status` words them.
#pragma once

#include "common/wire/admin.h"

namespace metalog {

// Such as "age 30d, size 1TiB". Empty if it has no limit.
std::string format_retention(const Retention& retention);
// One sentence for each setting in which they differ.
std::vector<std::string> policy_disputes(const std::vector<wire::DeclaredPolicy>& declared);

}  // namespace metalog

#pragma once

#include <string>

#include "common/base/buffer.h"

namespace metalog {

// Why this is no path, for a person, or nothing. The system would take s3://bucket for a folder named "s3:",
// and ~/backups for one in a folder named "~".
std::string flaw_of_path(Bytes path);
// For the end of that flaw, if the path stands in this file, which earlier releases have taken. Or nothing.
std::string former_meaning(Bytes path, const std::string& file);

}  // namespace metalog

#pragma once

#include <string>

#include "common/base/buffer.h"

namespace metalog {

// Why this is no path, for a person, or nothing. The system would take s3://bucket for a folder named "s3:".
std::string flaw_of_path(Bytes path);

}  // namespace metalog

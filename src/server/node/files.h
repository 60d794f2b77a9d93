// The small files that people edit: configurations, lists of hosts and secrets.
#pragma once

#include <sys/types.h>

#include <string>

#include "common/base/buffer.h"
#include "common/base/result.h"

namespace metalog {

// As UTF-8 with no byte order mark, also if the file is UTF-16, as some Windows tools save it.
std::string as_utf8(Bytes content);
Result<std::string> read_text_file(const std::string& path);

// Durable on success. A crash leaves the old content or the new.
Status replace_file(const std::string& path, Bytes content, mode_t permissions = 0644);
// The same, but fails with EEXIST if the file is there.
Status create_file(const std::string& path, Bytes content, mode_t permissions = 0644);
// As replace_file, for a file that is there. It keeps its owner and permissions, and a link to it stays one.
Status rewrite_file(const std::string& path, Bytes content);

}  // namespace metalog

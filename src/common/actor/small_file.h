// Small files that are replaced whole, each one envelope. All calls block.
#pragma once

#include <string>

#include "common/actor/disk.h"
#include "common/actor/file_format.h"

namespace metalog {

class Env;

Result<std::string> read_whole_file(Disk& disk, const std::string& name);
// Where the next content is written.
std::string unfinished_name(const std::string& name);

// Durable on success. A crash leaves the old content or the new.
Status replace_small_file(Disk& disk, const std::string& name, const FileFormat& format, Bytes content);

// The same for a file that changes often. Freeing a block makes some disks stop for milliseconds, so the old
// content may stay in NAME.new, for the next call to write over. It begins by syncing the folder.
Status rewrite_small_file(Disk& disk, const std::string& name, const FileFormat& format, Bytes content);
// The same for any bytes.
Status rewrite_file(Disk& disk, const std::string& name, const std::string& bytes);

// Fails with ENOENT if it is missing, EBADMSG if it is damaged, and otherwise as `check_format` does.
Result<std::string> read_small_file(Disk& disk, const std::string& name, const FileFormat& format);
// After any other failure of that, the file may be sound.
// It tells `env` of damage.
bool is_missing_or_damaged(Env& env, const Failure& failure);

}  // namespace metalog

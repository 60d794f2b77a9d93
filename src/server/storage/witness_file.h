// One of a witness's files. It has one envelope, and that again from the next block on.
//
// A write that a power cut has torn was never confirmed, so a witness may go back to its other file. Damage
// must not pass for that. A tear leaves each sector old or new, and so leaves the format at the front. Damage
// to a sector leaves one of the copies, and damage to the whole file takes the format too.
#pragma once

#include "common/actor/disk.h"
#include "common/actor/file_format.h"

namespace metalog::storage {

struct WitnessFileContent {
  std::vector<std::string> copies;  // What its whole envelopes have. After a tear, some may be old.
  bool is_lost = false;             // It may have had a later one that was confirmed.
  bool has_bad_sector = false;      // In a part that doesn't matter.
};

std::string witness_file_bytes(const FileFormat& format, Bytes content);

// These block.

// After a failure the file may be sound.
Result<WitnessFileContent> read_witness_file(Disk& disk, const std::string& name, const FileFormat& format);
// For direct writes. What it has is then durable. That takes no room, though it reserves some if it can.
Result<std::shared_ptr<File>> open_witness_file(Disk& disk, const std::string& name);
// Makes it anew, on other blocks, and opens it. A crash leaves the old file or the new.
Result<std::shared_ptr<File>> renew_witness_file(Disk& disk, const std::string& name,
                                                 const std::string& bytes);
// Makes it or grows it to a witness's file's size, if the disk has that room.
void try_to_reserve(Disk& disk, const std::string& name);

}  // namespace metalog::storage

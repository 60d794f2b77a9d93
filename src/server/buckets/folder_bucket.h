// The Bucket of a folder, which several machines may have mounted. The file system must have hard links,
// which decide who creates a key. Replacing one rests on a lock.
#pragma once

#include <memory>

#include "server/backup/continuous/bucket.h"

namespace metalog {

// What root writes there belongs to the folder's owner.
std::unique_ptr<backup::Bucket> make_folder_bucket(std::string path);

}  // namespace metalog

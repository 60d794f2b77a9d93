// The Bucket of an S3 store. Its failures name their cause, and never quote the store's own words, which may
// have a key in them.
#pragma once

#include <memory>

#include "server/backup/continuous/bucket.h"
#include "server/buckets/s3_transport.h"

namespace metalog {

// `path` is BUCKET or BUCKET/PREFIX. `endpoint` is only for messages.
std::unique_ptr<backup::Bucket> make_s3_bucket(std::unique_ptr<S3Transport> transport, std::string endpoint,
                                               Bytes path);

}  // namespace metalog

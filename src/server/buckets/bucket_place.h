// Where a continuous backup is kept, as people write it.
#pragma once

#include <memory>
#include <string>

#include "common/base/buffer.h"
#include "common/base/result.h"

namespace metalog {

namespace backup {
class Bucket;
}

struct BucketPlace {
  bool operator==(const BucketPlace&) const = default;
  bool is_s3() const { return url.starts_with("s3://"); }

  std::string url;  // s3://BUCKET/PREFIX, or a folder's path.
  // These two are for S3. If they are empty, AWS's variables count, and its profile's region.
  std::string endpoint;
  std::string region;
};

// Each is empty if there is none. They never quote what may be a secret.
std::string flaw_of_bucket_url(Bytes url);
std::string flaw_of_s3_endpoint(Bytes endpoint);
std::string flaw_of_s3_region(Bytes region);

// It doesn't reach the place yet.
Result<std::unique_ptr<backup::Bucket>> open_bucket(const BucketPlace& place);

}  // namespace metalog

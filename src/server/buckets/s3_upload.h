// The two ways to have a store check the bytes of a put.
#pragma once

#include "common/base/buffer.h"
#include "common/base/types.h"
#include "server/buckets/s3_transport.h"

namespace metalog {

// Every store checks it, but it costs more than all else that a put does.
void set_body_with_md5(S3Request& request, Bytes bytes);

// A body in the `aws-chunked` encoding, with a CRC32C in its trailer. A store may ignore or misread that.
class ChunkedBody {
 public:
  // Stores limit a chunk's size.
  static constexpr size_t kChunkBytes = kMiB;

  // Both this and the bytes must outlive the request.
  ChunkedBody(S3Request& request, Bytes bytes, uint32_t crc32c);
  ChunkedBody(const ChunkedBody&) = delete;

 private:
  std::vector<std::string> frames_;
};

}  // namespace metalog

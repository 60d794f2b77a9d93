#include "server/buckets/s3_upload.h"

#include <openssl/evp.h>

#include <array>
#include <span>

#include "common/base/check.h"
#include "common/base/text.h"

namespace metalog {
namespace {

constexpr const char* kCrcField = "x-amz-checksum-crc32c";

std::string base64_of(std::span<const unsigned char> digest) {
  std::array<unsigned char, 2 * EVP_MAX_MD_SIZE> letters{};
  const int count = EVP_EncodeBlock(letters.data(), digest.data(), static_cast<int>(digest.size()));
  return {letters.begin(), letters.begin() + count};
}

}  // namespace

void set_body_with_md5(S3Request& request, Bytes bytes) {
  std::array<unsigned char, 16> digest{};
  CHECK(EVP_Digest(bytes.data(), bytes.size(), digest.data(), nullptr, EVP_md5(), nullptr) == 1);
  request.headers.emplace_back("Content-Length", text(bytes.size()));
  request.headers.emplace_back("Content-MD5", base64_of(digest));
  request.body = {bytes};
}

ChunkedBody::ChunkedBody(S3Request& request, Bytes bytes, uint32_t crc32c) {
  frames_.reserve(bytes.size() / kChunkBytes + 2);  // The request points into them.
  for (size_t at = 0; at < bytes.size(); at += kChunkBytes) {
    const Bytes chunk = bytes.substr(at, kChunkBytes);
    request.body.insert(request.body.end(),
                        {frames_.emplace_back(text(std::hex, chunk.size(), "\r\n")), chunk, "\r\n"});
  }
  const auto big_endian = std::bit_cast<std::array<unsigned char, 4>>(__builtin_bswap32(crc32c));
  request.body.emplace_back(
      frames_.emplace_back(text("0\r\n", kCrcField, ':', base64_of(big_endian), "\r\n\r\n")));
  size_t framed_bytes = 0;
  for (const Bytes part : request.body) framed_bytes += part.size();
  request.headers.insert(request.headers.end(), {{"Content-Length", text(framed_bytes)},
                                                 {"Content-Encoding", "aws-chunked"},
                                                 {"x-amz-decoded-content-length", text(bytes.size())},
                                                 {"x-amz-trailer", kCrcField}});
  request.has_trailer = true;
}

}  // namespace metalog

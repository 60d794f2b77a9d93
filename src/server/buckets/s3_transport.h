// What the plugin in aws/ does for the program: it signs requests, sends them and repeats them. It links none
// of the program's code.
#pragma once

#include <chrono>
#include <cstdint>
#include <string>
#include <string_view>
#include <vector>

namespace metalog {

struct S3Request {
  const char* operation = "";  // As S3's reference names it.
  const char* method = "";
  std::string path;  // Escaped, and with its query.
  std::vector<std::pair<std::string, std::string>> headers;
  std::vector<std::string_view> body;  // Its parts. They are read only during `perform`.
  std::chrono::seconds patience{};     // For the whole answer.
  bool has_trailer = false;            // The body is framed as `aws-chunked`, which the signature must say.
};

struct S3Response {
  int status = 0;     // Zero if there was no answer,
  std::string error;  // and then this says why.
  std::string body;
  std::string etag;
  bool has_version = false;
};

// Any threads may call it at once.
class S3Transport {
 public:
  virtual ~S3Transport() = default;
  virtual S3Response perform(const S3Request& request) = 0;
  // The library has one that uses the processor's instructions.
  virtual uint32_t crc32c(std::string_view bytes) const = 0;
  // Ends the requests that are under way, and refuses later ones.
  virtual void cancel() = 0;
};

// The region of AWS's chosen profile, or nothing. It lasts until the thread's next call.
extern "C" const char* metalog_profile_region();

// Null if it fails, with a reason that the caller doesn't free. Credentials come from AWS's usual chain.
extern "C" S3Transport* metalog_open_s3(const char* endpoint, const char* region, const char* ca_file,
                                        const char** error);

}  // namespace metalog

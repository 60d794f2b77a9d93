// A request's body as the library's stream, without a copy. The library may hold on to a stream long after
// its request was given up, so the caller takes its bytes back, and later reads fail.
#pragma once

#include <aws/io/stream.h>

#include <mutex>
#include <string_view>
#include <vector>

namespace metalog {

class LentBody {
 public:
  // The parts must outlive this.
  explicit LentBody(const std::vector<std::string_view>& parts) : stream_(new Stream) {
    stream_->parts = &parts;
    for (const std::string_view part : parts) stream_->size_bytes += part.size();
    stream_->base = {.impl = stream_, .vtable = &kCalls};
    aws_ref_count_init(&stream_->base.ref_count, stream_,
                       [](void* own) { delete static_cast<Stream*>(own); });
  }
  LentBody(const LentBody&) = delete;
  ~LentBody() {
    {
      const std::lock_guard lock(stream_->mutex);
      stream_->parts = nullptr;
    }
    aws_input_stream_release(&stream_->base);
  }

  aws_input_stream* stream() { return &stream_->base; }
  bool is_empty() const { return stream_->size_bytes == 0; }

 private:
  struct Stream {
    aws_input_stream base{};
    std::mutex mutex;
    const std::vector<std::string_view>* parts = nullptr;
    size_t size_bytes = 0;
    size_t position = 0;
  };

  static Stream& of(aws_input_stream* base) { return *static_cast<Stream*>(base->impl); }

  static int seek(aws_input_stream* base, int64_t offset, aws_stream_seek_basis basis) {
    Stream& own = of(base);
    const size_t position = (basis == AWS_SSB_END ? own.size_bytes : 0) + offset;
    if (position > own.size_bytes) return aws_raise_error(AWS_IO_STREAM_INVALID_SEEK_POSITION);
    own.position = position;
    return AWS_OP_SUCCESS;
  }

  static int read(aws_input_stream* base, aws_byte_buf* into) {
    Stream& own = of(base);
    const std::lock_guard lock(own.mutex);
    if (own.parts == nullptr) return aws_raise_error(AWS_IO_STREAM_READ_FAILED);
    size_t end = 0;
    for (const std::string_view part : *own.parts) {
      end += part.size();
      if (end <= own.position) continue;
      aws_byte_cursor rest = aws_byte_cursor_from_array(part.data(), part.size());
      aws_byte_cursor_advance(&rest, part.size() - (end - own.position));
      own.position += aws_byte_buf_write_to_capacity(into, &rest).len;
      if (rest.len > 0) break;
    }
    return AWS_OP_SUCCESS;
  }

  static int tell_status(aws_input_stream* base, aws_stream_status* status) {
    *status = {.is_end_of_stream = of(base).position == of(base).size_bytes, .is_valid = true};
    return AWS_OP_SUCCESS;
  }

  static int tell_length(aws_input_stream* base, int64_t* length) {
    *length = static_cast<int64_t>(of(base).size_bytes);
    return AWS_OP_SUCCESS;
  }

  static constexpr aws_input_stream_vtable kCalls{seek, read, tell_status, tell_length};

  Stream* const stream_;
};

}  // namespace metalog

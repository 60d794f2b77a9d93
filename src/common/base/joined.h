// Joins texts and whole numbers with one allocation. `text` takes any value, but its stream costs ten times
// as much.
#pragma once

#include <array>
#include <charconv>
#include <cstdint>
#include <string>
#include <string_view>

namespace metalog {

class Piece {
 public:
  Piece(std::string_view text) : text_(text) {}
  Piece(const std::string& text) : text_(text) {}
  Piece(const char* text) : text_(text) {}
  Piece(uint64_t number)
      : text_(digits_.data(), std::to_chars(digits_.data(), digits_.data() + digits_.size(), number).ptr) {}
  Piece(uint32_t number) : Piece(uint64_t{number}) {}
  Piece(char) = delete;  // It would pass for a number.
  Piece(const Piece&) = delete;
  Piece& operator=(const Piece&) = delete;

  std::string_view text() const { return text_; }

 private:
  std::array<char, 20> digits_;
  std::string_view text_;
};

// No piece may point into `out`.
inline void append_all(std::string& out, std::initializer_list<Piece> pieces) {
  size_t at = out.size();
  size_t size_bytes = at;
  for (const Piece& piece : pieces) size_bytes += piece.text().size();
  out.resize(size_bytes);
  for (const Piece& piece : pieces) at += piece.text().copy(&out[at], piece.text().size());
}

template <class... Parts>
std::string joined(const Parts&... parts) {
  std::string out;
  append_all(out, {parts...});
  return out;
}

}  // namespace metalog

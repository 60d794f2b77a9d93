// One encoding for every message: a struct's fields in order, little-endian, with no padding.
//
//   integer, enum, Counter, bool   its own width
//   Duration                       i64 nanoseconds
//   ShortBytes                     u8 size, bytes
//   Bytes, std::string             u32 size, bytes
//   std::vector                    u32 count, items
//   std::optional                  u8 0, or u8 1 and the value
//   std::variant                   u8 alternative, the value
//
// Decoding validates sizes, so any bytes are safe to decode. An enum may hold any value afterwards.
// Decoded Bytes and ShortBytes point into the input.
#pragma once

#include <boost/pfr/core.hpp>
#include <optional>
#include <string>
#include <type_traits>
#include <variant>
#include <vector>

#include "common/base/buffer.h"
#include "common/base/types.h"

namespace metalog {

// At most 255 bytes.
struct ShortBytes : Bytes {
  constexpr ShortBytes() = default;
  constexpr ShortBytes(Bytes bytes) : Bytes(bytes) {}
};

namespace codec {

template <class T, template <class...> class Template>
inline constexpr bool kIs = false;
template <template <class...> class Template, class... Arguments>
inline constexpr bool kIs<Template<Arguments...>, Template> = true;

template <class T>
concept Scalar = std::is_integral_v<T> || std::is_enum_v<T> || kIs<T, Counter> || std::is_same_v<T, Duration>;
template <class T>
concept Text = std::is_convertible_v<const T&, Bytes>;
template <Text T>
using TextSize = std::conditional_t<std::is_same_v<T, ShortBytes>, uint8_t, uint32_t>;

template <class T>
inline constexpr auto kFieldsOf = std::make_index_sequence<boost::pfr::tuple_size_v<T>>();

template <class T, class Emit>
[[gnu::always_inline]] inline void walk(const T& value, Emit& emit);

template <class T, class Emit, size_t... kAt>
[[gnu::always_inline]] inline void walk_fields(const T& value, Emit& emit,
                                               std::index_sequence<kAt...> /*fields*/) {
  (walk(boost::pfr::get<kAt>(value), emit), ...);
}

// Calls `emit(pointer, size)` for each stretch of the encoding.
template <class T, class Emit>
[[gnu::always_inline]] inline void walk(const T& value, Emit& emit) {
  if constexpr (Scalar<T>) {
    emit(&value, sizeof value);
  } else if constexpr (Text<T>) {
    walk(static_cast<TextSize<T>>(value.size()), emit);
    if (!value.empty()) emit(value.data(), value.size());
  } else if constexpr (kIs<T, std::vector>) {
    walk(static_cast<uint32_t>(value.size()), emit);
    for (const auto& item : value) walk(item, emit);
  } else if constexpr (kIs<T, std::optional>) {
    walk(value.has_value(), emit);
    if (value) walk(*value, emit);
  } else if constexpr (kIs<T, std::variant>) {
    walk(static_cast<uint8_t>(value.index()), emit);
    std::visit([&](const auto& held) { walk(held, emit); }, value);
  } else {
    walk_fields(value, emit, kFieldsOf<T>);
  }
}

template <class Variant, size_t kIndex = 0>
bool select(Variant& value, size_t index) {
  if constexpr (kIndex == std::variant_size_v<Variant>) {
    return false;
  } else {
    if (index != kIndex) return select<Variant, kIndex + 1>(value, index);
    value.template emplace<kIndex>();
    return true;
  }
}

}  // namespace codec

template <class T>
size_t encoded_size(const T& value) {
  size_t total = 0;
  auto count = [&](const void*, size_t size) { total += size; };
  codec::walk(value, count);
  return total;
}

// Writes encoded_size(value) bytes, and returns the byte after them.
template <class T>
[[gnu::flatten]] char* encode_at(char* to, const T& value) {
  auto copy = [&](const void* from, size_t size) {
    std::memcpy(to, from, size);
    to += size;
  };
  codec::walk(value, copy);
  return to;
}

template <class T>
void encode(Buffer& out, const T& value) {
  encode_at(out.extend(encoded_size(value)), value);
}

template <class T>
std::string encoded(const T& value) {
  std::string out(encoded_size(value), '\0');
  encode_at(out.data(), value);
  return out;
}

// Takes a value off the front of `in`. After a failure, neither holds anything useful.
template <class T>
[[nodiscard]] inline bool take(Bytes& in, T& value) {
  if constexpr (std::is_same_v<T, bool>) {
    uint8_t byte = 0;
    if (!take(in, byte)) return false;
    value = byte != 0;
    return true;
  } else if constexpr (codec::Scalar<T>) {
    if (in.size() < sizeof value) return false;
    value = load<T>(in.data());
    in.remove_prefix(sizeof value);
    return true;
  } else if constexpr (codec::Text<T>) {
    codec::TextSize<T> size = 0;
    if (!take(in, size) || in.size() < size) return false;
    value = T(Bytes(in.data(), size));
    in.remove_prefix(size);
    return true;
  } else if constexpr (codec::kIs<T, std::vector>) {
    uint32_t count = 0;
    if (!take(in, count) || count > in.size()) return false;
    value.clear();
    while (value.size() < count) {
      if (!take(in, value.emplace_back())) return false;
    }
    return true;
  } else if constexpr (codec::kIs<T, std::optional>) {
    bool present = false;
    value.reset();
    return take(in, present) && (!present || take(in, value.emplace()));
  } else if constexpr (codec::kIs<T, std::variant>) {
    uint8_t index = 0;
    return take(in, index) && codec::select(value, index) &&
           std::visit([&](auto& held) { return take(in, held); }, value);
  } else {
    bool ok = true;
    boost::pfr::for_each_field(value, [&](auto& field) { ok = ok && take(in, field); });
    return ok;
  }
}

// Empty unless `in` is exactly one T.
template <class T>
[[gnu::flatten]] std::optional<T> decode(Bytes in) {
  std::optional<T> value(std::in_place);
  if (!take(in, *value) || !in.empty()) value.reset();
  return value;
}

}  // namespace metalog

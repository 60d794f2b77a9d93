// A bundle is one message with many requests, or answers, of one kind. Neighbours have most fields in common:
// who asks whom and when, the shard's epoch, the trim point. So each item has only what is new in it.
//
//   u16 count, and for each item a u32 with a bit for each field, and the fields whose bits are set
//
// Fields of nested structs count one by one. A bool is its bit. Text and optional fields are empty without
// their bits, and any other is as in the item before, or for the first item as the struct has it by default.
#pragma once

#include <array>
#include <new>

#include "common/wire/codec.h"

namespace metalog {

inline constexpr uint8_t kFirstBundleType = 32;
inline constexpr uint8_t kBundleTypes = 4;

constexpr bool is_bundle(uint8_t type) {
  return static_cast<uint8_t>(type - kFirstBundleType) < kBundleTypes;
}

template <class T>
concept Bundled = is_bundle(T::kType);

namespace bundle {

using Count = uint16_t;
using Mask = uint32_t;

template <class T>
concept Field = codec::Scalar<T> || codec::Text<T> || codec::kIs<T, std::optional>;

template <class T>
constexpr int count_fields() {
  if constexpr (Field<T>) {
    return 1;
  } else {
    return []<size_t... kAt>(std::index_sequence<kAt...>) {
      return (count_fields<boost::pfr::tuple_element_t<kAt, T>>() + ...);
    }
    (std::make_index_sequence<boost::pfr::tuple_size_v<T>>());
  }
}

// Calls `visit(bit, a's field, b's field)` for each field.
template <int kBit = 0, size_t kAt = 0, class A, class B, class Visit>
[[gnu::always_inline]] inline void zip(A& a, B& b, Visit& visit) {
  using T = std::remove_const_t<A>;
  if constexpr (Field<T>) {
    static_assert(kBit < 8 * sizeof(Mask));
    visit(Mask{1} << kBit, a, b);
  } else if constexpr (kAt < boost::pfr::tuple_size_v<T>) {
    zip<kBit>(boost::pfr::get<kAt>(a), boost::pfr::get<kAt>(b), visit);
    zip<kBit + count_fields<boost::pfr::tuple_element_t<kAt, T>>(), kAt + 1>(a, b, visit);
  }
}

template <class T>
[[gnu::flatten]] size_t most_bytes(const T& item) {
  return sizeof(Mask) + encoded_size(item);
}

// Writes at most most_bytes(item), and returns the byte after them.
template <class T>
[[gnu::flatten]] char* write(char* to, const T& item, T& previous) {
  char* at = to + sizeof(Mask);
  Mask mask = 0;
  auto visit = [&]<class F>(Mask bit, const F& field, F& before) {
    if constexpr (std::is_same_v<F, bool>) {
      mask |= field ? bit : 0;
    } else if constexpr (codec::Scalar<F>) {
      if (field == before) return;
      mask |= bit;
      at = encode_at(at, before = field);
    } else if constexpr (codec::Text<F>) {
      if (field.empty()) return;
      mask |= bit;
      at = encode_at(at, field);
    } else if (field) {
      mask |= bit;
      at = encode_at(at, *field);
    }
  };
  zip(item, previous, visit);
  store(to, mask);
  return at;
}

// The two may be one object.
template <class T>
[[nodiscard, gnu::always_inline]] inline bool read(Bytes& stream, T& item, const T& previous) {
  Bytes in = stream;
  Mask mask = 0;
  bool whole = take(in, mask);
  auto visit = [&]<class F>(Mask bit, F & field, const F& before) __attribute__((always_inline)) {
    if constexpr (std::is_same_v<F, bool>) {
      field = (mask & bit) != 0;
    } else if ((mask & bit) == 0) {
      if constexpr (codec::Scalar<F>) {
        field = before;
      } else {
        field = F();
      }
    } else if constexpr (codec::kIs<F, std::optional>) {
      whole &= take(in, field.emplace());
    } else {
      whole &= take(in, field);
    }
  };
  zip(item, previous, visit);
  stream = in;
  return whole;
}

}  // namespace bundle

// Gathers the body of one bundle.
class BundleWriter {
 public:
  // All items until the next `clear` must be of one type.
  template <Bundled T>
  void add(const T& item) {
    static_assert(sizeof(T) <= sizeof previous_ && std::is_trivially_destructible_v<T>);
    if (count_++ == 0) {
      new (previous_.data()) T();
      body_.extend(sizeof count_);
    }
    char* const at = body_.extend(bundle::most_bytes(item));
    body_.shrink_to(bundle::write(at, item, *std::launder(reinterpret_cast<T*>(previous_.data()))) -
                    body_.data());
  }

  bool empty() const { return count_ == 0; }
  // It must be sent before the next item is added. An item has at least 4 bytes, so the count can't overflow.
  bool full() const { return body_.size() >= kFullBytes; }
  Bytes body() {
    store(body_.data(), count_);
    return body_.view();
  }
  void clear() {
    body_.clear();
    count_ = 0;
  }

 private:
  static constexpr size_t kFullBytes = 16 * kKiB;

  Buffer body_;
  bundle::Count count_ = 0;
  alignas(8) std::array<std::byte, 192> previous_;
};

}  // namespace metalog

// Every connection is a stream of messages: u32 size (of what follows), u8 type, body.
// A message struct names its type in `kType`. Each family has a range of its own:
//   1-31 clients, 32-47 engines and shards, 48-63 between replicas, 64-95 following the metalog,
//   96-111 reports and administration, 112-143 between sequencers, 144-159 between replicas too,
//   240-255 connection set-up.
#pragma once

#include "common/wire/bundle.h"
#include "common/wire/codec.h"

namespace metalog {

inline constexpr size_t kMaxMessageBytes = 16 * kMiB;
inline constexpr size_t kMessageHeaderBytes = 5;

// A view, valid only during the call that it is passed to.
struct Message {
  template <class T>
  std::optional<T> as() const {
    if (type != T::kType) return std::nullopt;
    return decode<T>(body);
  }

  // Only for a bundle of one.
  template <Bundled T>
  std::optional<T> as() const {
    std::optional<T> only;
    if (count() == 1) for_each<T>([&](const T& item) { only = item; });
    return only;
  }

  // Visits the items of a bundle of this type, up to the first that is malformed.
  template <Bundled T, class Visit>
  void for_each(Visit visit) const {
    Bytes rest = body;
    bundle::Count left = 0;
    if (type != T::kType || !take(rest, left)) return;
    for (T item; left-- > 0 && bundle::read(rest, item, item);) visit(std::as_const(item));
  }

  // The same, but `expect` sees each item a few items sooner, and can prefetch what `visit` will need.
  template <Bundled T, class Expect, class Visit>
  void for_each(Expect expect, Visit visit) const {
    constexpr size_t kKept = 6;
    Bytes rest = body;
    bundle::Count left = 0;
    if (type != T::kType || !take(rest, left)) return;
    std::array<T, kKept> items;
    const auto after = [&](T* item) { return item == &items.back() ? items.data() : item + 1; };
    T* newest = items.data();
    for (T* visited = newest; left > 0 || visited != newest;) {
      if (left == 0 || after(newest) == visited) {
        visit(std::as_const(*(visited = after(visited))));
      } else if (bundle::read(rest, *after(newest), *newest)) {
        --left;
        expect(std::as_const(*(newest = after(newest))));
      } else {
        left = 0;
      }
    }
  }

  // How many messages it stands for, as its sender says.
  size_t count() const {
    return is_bundle(type) && body.size() >= sizeof(bundle::Count) ? load<bundle::Count>(body.data()) : 1;
  }

  uint8_t type = 0;
  Bytes body;
};

// Adds a message's header and room for its body, and returns that room.
inline char* extend_with_message(Buffer& out, uint8_t type, size_t body_bytes) {
  char* at = out.extend(kMessageHeaderBytes + body_bytes);
  store(at, static_cast<uint32_t>(body_bytes + 1));
  store(at + 4, type);
  return at + kMessageHeaderBytes;
}

template <class T>
void append_message(Buffer& out, const T& message) {
  encode_at(extend_with_message(out, T::kType, encoded_size(message)), message);
}

// A bundle of one.
template <Bundled T>
void append_message(Buffer& out, const T& item) {
  const size_t begin = out.size();
  char* const body = extend_with_message(out, T::kType, sizeof(bundle::Count) + bundle::most_bytes(item));
  store(body, bundle::Count{1});
  T defaults;
  const size_t body_bytes = bundle::write(body + sizeof(bundle::Count), item, defaults) - body;
  out.shrink_to(begin);
  extend_with_message(out, T::kType, body_bytes);  // The body stays where it is.
}

inline void append_message(Buffer& out, const Message& message) {
  message.body.copy(extend_with_message(out, message.type, message.body.size()), message.body.size());
}

enum class Framing { kWhole, kPartial, kMalformed };

// Takes the first message off the front of `stream`, if all of it is there.
[[nodiscard]] inline Framing take_message(Bytes& stream, Message& message) {
  if (stream.size() < 4) return Framing::kPartial;
  const size_t size = load<uint32_t>(stream.data());
  if (size == 0 || size > kMaxMessageBytes) return Framing::kMalformed;
  if (stream.size() - 4 < size) return Framing::kPartial;
  message = {load<uint8_t>(stream.data() + 4), Bytes(stream.data() + kMessageHeaderBytes, size - 1)};
  stream.remove_prefix(4 + size);
  return Framing::kWhole;
}

}  // namespace metalog

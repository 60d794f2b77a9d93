// A restore gives epochs and offsets out again, and a node of the old history may still run. So a message
// between storage loops ends with its sender's incarnation, and a loop in another drops it.
#pragma once

#include "common/wire/message.h"
#include "server/ordering/state.h"

namespace metalog::storage {

enum class Stamp : uint32_t {};

inline Stamp stamp_of(const State& state) { return Stamp{state.incarnations().current_in_short()}; }

// Fills the stamp in, without a copy of the message.
template <class T>
void append_stamped(Buffer& out, const T& message, const State& state) {
  static_assert(std::is_same_v<boost::pfr::tuple_element_t<boost::pfr::tuple_size_v<T> - 1, T>, Stamp>);
  char* const end = encode_at(extend_with_message(out, T::kType, encoded_size(message)), message);
  store(end - sizeof(Stamp), stamp_of(state));
}

inline bool is_stamped_by(const Message& message, const State& state) {
  return message.body.size() >= sizeof(Stamp) &&
         load<Stamp>(message.body.data() + message.body.size() - sizeof(Stamp)) == stamp_of(state);
}

}  // namespace metalog::storage

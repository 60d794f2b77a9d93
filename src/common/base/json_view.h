// Looks into JSON that a client may have written, without building it. A parser's tree takes many times the
// text's memory, recurses when it is copied or printed, and refuses the half surrogate pairs that the SDKs
// write. This takes one pass for each lookup, and checks only the levels that it looks at.
#pragma once

#include <array>
#include <functional>
#include <optional>
#include <span>
#include <string>

#include "common/base/buffer.h"

namespace metalog::json {

// One value. The text must outlive it. What is missing or malformed is of no type.
class View {
 public:
  View() = default;
  // One leading byte order mark is dropped.
  static View of(Bytes document);
  // As in `members_of`.
  static void find_members(Bytes document, std::span<const Bytes> names, std::span<View> values);

  bool exists() const { return !spelling_.empty(); }
  bool is_null() const { return spelling_ == "null"; }
  bool is_object() const;
  Bytes spelling() const { return spelling_; }
  // How deep its lists and objects nest.
  size_t levels() const;

  // Of members with one name the last counts, as in the SDKs.
  View operator[](Bytes name) const;
  // These may have visited some before they find that it is no object, or no list. Then they give false.
  bool for_each_member(const std::function<void(const View& name, const View& value)>& visit) const;
  bool for_each_element(const std::function<void(const View&)>& visit) const;

  std::optional<double> number() const;
  // Zero unless it is a whole number that fits.
  uint64_t count() const;
  // Empty unless it is a string. Half a surrogate pair becomes U+FFFD.
  std::string text() const;

 private:
  explicit View(Bytes spelling) : spelling_(spelling) {}
  static View take(Bytes& in);
  static bool take_members(Bytes& in, const auto& visit);
  bool is_text(Bytes text) const;

  Bytes spelling_;
};

// What `View::of(document)[name]` gives for each name, in one pass.
template <class... Names>
std::array<View, sizeof...(Names)> members_of(Bytes document, const Names&... names) {
  std::array<View, sizeof...(Names)> values;
  View::find_members(document, std::array<Bytes, sizeof...(Names)>{names...}, values);
  return values;
}

}  // namespace metalog::json

#pragma once

#include <memory>

#include "base/codec.hpp"

namespace proofledger {

/// An immutable value on the heap, which copies share. It keeps a variant as small as its frequent alternatives.
/// Its encoding is that of the value. Decoding rejects a value for which `check_size_limits(value)` fails.
template <typename Value>
class Boxed {
 public:
  Boxed() = default;
  // NOLINTNEXTLINE(google-explicit-constructor,hicpp-explicit-conversions): a Value converts to the variant.
  Boxed(Value value) : value_(std::make_shared<const Value>(std::move(value))) {}

  const Value& operator*() const {
    static const Value default_value;
    return value_ ? *value_ : default_value;
  }
  bool operator==(const Boxed& other) const { return **this == *other; }

  void encode_to(Writer& writer) const { writer.write(**this); }
  void decode_from(Reader& reader) {
    *this = reader.read<Value>();
    if (!check_size_limits(**this)) reader.fail("value exceeds its size limits");
  }

 private:
  std::shared_ptr<const Value> value_;
};

template <typename Value>
const Value& unbox_value(const Value& value) {
  return value;  // NOLINT(bugprone-return-const-ref-from-parameter): callers pass members of a variant.
}

template <typename Value>
const Value& unbox_value(const Boxed<Value>& boxed) {
  return *boxed;
}

}  // namespace proofledger

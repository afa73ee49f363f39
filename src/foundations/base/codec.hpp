#pragma once

// The one binary encoding of every message, record and hashed value. It is canonical: a value has exactly one encoding.
//
//   integer        little-endian, fixed width        bool       one byte, 0 or 1
//   enum           its underlying integer            optional   a bool, then the value if present
//   array, struct  elements or fields in order       variant    one byte with the index, then the alternative
//   vector, string a 32-bit count, then elements     shared_ptr the pointee, which must not be null
//
// Structs must be aggregates without base classes. An enum must be contiguous from 0 and have an overload of
// get_last_enumerator(). Any other type provides `void encode_to(Writer&) const` and `void decode_from(Reader&)`.

#include <algorithm>
#include <bit>
#include <boost/mp11/algorithm.hpp>
#include <boost/pfr/core.hpp>
#include <optional>
#include <string>
#include <type_traits>
#include <variant>

#include "base/bytes.hpp"
#include "base/result.hpp"

namespace proofledger {

static_assert(std::endian::native == std::endian::little, "the codec copies integers in host byte order");

namespace codec_detail {

template <typename Value, template <typename...> typename Template>
inline constexpr bool is_instance = false;
template <template <typename...> typename Template, typename... Arguments>
inline constexpr bool is_instance<Template<Arguments...>, Template> = true;

template <typename Value>
inline constexpr bool is_array = false;
template <typename Element, size_t Size>
inline constexpr bool is_array<std::array<Element, Size>> = true;

/// True if the in-memory representation is the encoding, and every bit pattern is valid.
template <typename Value>
inline constexpr bool is_raw = std::is_integral_v<Value> && !std::is_same_v<Value, bool>;
template <typename Element, size_t Size>
inline constexpr bool is_raw<std::array<Element, Size>> = is_raw<Element>;
template <size_t Size, typename Tag>
inline constexpr bool is_raw<FixedBytes<Size, Tag>> = true;

template <typename Value>
inline constexpr bool is_sequence = is_instance<Value, std::vector> || std::is_same_v<Value, std::string>;

}  // namespace codec_detail

class Writer {
 public:
  explicit Writer(size_t initial_capacity = 256) : buffer_(initial_capacity) {}

  void write_raw(const void* data, size_t size) {
    if (size == 0) return;
    if (buffer_.size() - size_ < size) buffer_.resize(std::max(2 * buffer_.size(), size_ + size));
    std::memcpy(buffer_.data() + size_, data, size);
    size_ += size;
  }

  template <typename Value>
  void write(const Value& value) {
    using namespace codec_detail;
    if constexpr (requires { value.encode_to(*this); }) {
      value.encode_to(*this);
    } else if constexpr (is_raw<Value> || std::is_same_v<Value, bool> || std::is_enum_v<Value>) {
      write_raw(&value, sizeof(value));
    } else if constexpr (is_sequence<Value>) {
      write(static_cast<uint32_t>(value.size()));
      write_elements(value);
    } else if constexpr (is_array<Value>) {
      write_elements(value);
    } else if constexpr (is_instance<Value, std::optional>) {
      write(value.has_value());
      if (value) write(*value);
    } else if constexpr (is_instance<Value, std::shared_ptr>) {
      write(*value);
    } else if constexpr (is_instance<Value, std::variant>) {
      write(static_cast<uint8_t>(value.index()));
      std::visit([this](const auto& alternative) { this->write(alternative); }, value);
    } else {
      boost::pfr::for_each_field(value, [this](const auto& field) { this->write(field); });
    }
  }

  ByteSpan get_bytes() const { return {buffer_.data(), size_}; }
  void clear() { size_ = 0; }

  Bytes take_bytes() && {
    buffer_.resize(size_);
    return std::move(buffer_);
  }

 private:
  template <typename Sequence>
  void write_elements(const Sequence& sequence) {
    using Element = typename Sequence::value_type;
    if constexpr (codec_detail::is_raw<Element>) {
      write_raw(sequence.data(), sequence.size() * sizeof(Element));
    } else {
      for (const Element& element : sequence) write(element);
    }
  }

  Bytes buffer_;
  size_t size_ = 0;
};

/// Decodes untrusted input. After the first failure every read is a no-op, and finish() reports that failure.
class Reader {
 public:
  explicit Reader(ByteSpan input) : input_(input) {}

  void read_raw(void* data, size_t size) {
    if (size > get_remaining_size()) {
      fail("input is truncated");
    } else if (size != 0) {
      std::memcpy(data, input_.data() + offset_, size);
      offset_ += size;
    }
  }

  template <typename Value>
  void read(Value& value) {
    using namespace codec_detail;
    if constexpr (requires { value.decode_from(*this); }) {
      value.decode_from(*this);
    } else if constexpr (is_raw<Value>) {
      read_raw(&value, sizeof(value));
    } else if constexpr (std::is_same_v<Value, bool>) {
      value = read_bounded<uint8_t>(1, "boolean is neither 0 nor 1") != 0;
    } else if constexpr (std::is_enum_v<Value>) {
      using Integer = std::underlying_type_t<Value>;
      const auto maximum = static_cast<Integer>(get_last_enumerator(value));
      value = static_cast<Value>(read_bounded(maximum, "enumerator is unknown"));
    } else if constexpr (is_sequence<Value>) {
      read_sequence(value);
    } else if constexpr (is_array<Value>) {
      for (auto& element : value) read(element);
    } else if constexpr (is_instance<Value, std::optional>) {
      value.reset();
      if (read<bool>()) read(value.emplace());
    } else if constexpr (is_instance<Value, std::shared_ptr>) {
      auto pointee = std::make_shared<std::remove_const_t<typename Value::element_type>>();
      read(*pointee);
      value = std::move(pointee);
    } else if constexpr (is_instance<Value, std::variant>) {
      constexpr size_t alternative_count = std::variant_size_v<Value>;
      boost::mp11::mp_with_index<alternative_count>(read_bounded<uint8_t>(alternative_count - 1, "tag is unknown"),
                                                    [&](auto index) { this->read(value.template emplace<index>()); });
    } else {
      boost::pfr::for_each_field(value, [this](auto& field) { this->read(field); });
    }
  }

  template <typename Value>
  Value read() {
    Value value{};
    read(value);
    return value;
  }

  /// Records the first failure. `reason` must have static storage duration.
  void fail(const char* reason) {
    if (has_failed()) return;
    failure_reason_ = reason;
    input_ = input_.first(offset_);
  }

  bool has_failed() const { return failure_reason_ != nullptr; }
  size_t get_remaining_size() const { return input_.size() - offset_; }

  /// Succeeds if no read failed and the whole input was consumed.
  Status finish() {
    if (get_remaining_size() != 0) fail("input has trailing bytes");
    if (has_failed()) return make_error("malformed", "malformed encoding at byte {}: {}", offset_, failure_reason_);
    return {};
  }

 private:
  template <typename Integer>
  Integer read_bounded(Integer maximum, const char* reason) {
    const auto value = read<Integer>();
    if (value <= maximum) return value;
    fail(reason);
    return 0;
  }

  // Allocation follows the bytes that are present, never the declared count alone.
  template <typename Sequence>
  void read_sequence(Sequence& sequence) {
    using Element = typename Sequence::value_type;
    constexpr bool is_raw = codec_detail::is_raw<Element>;
    const size_t count = read<uint32_t>();
    sequence.clear();
    if (count > get_remaining_size() / (is_raw ? sizeof(Element) : 1)) {
      fail("element count exceeds the remaining input");
    } else if constexpr (is_raw) {
      sequence.resize(count);
      read_raw(sequence.data(), count * sizeof(Element));
    } else {
      sequence.reserve(std::min(count, 2 * get_remaining_size() / sizeof(Element) + 1));
      for (size_t index = 0; index < count && !has_failed(); ++index) read(sequence.emplace_back());
    }
  }

  ByteSpan input_;
  size_t offset_ = 0;
  const char* failure_reason_ = nullptr;
};

template <typename Value>
Bytes encode(const Value& value) {
  Writer writer;
  writer.write(value);
  return std::move(writer).take_bytes();
}

template <typename Value>
SharedBytes encode_shared(const Value& value) {
  return std::make_shared<const Bytes>(encode(value));
}

template <typename Value>
Result<Value> decode(ByteSpan input) {
  Reader reader(input);
  auto value = reader.read<Value>();
  PROOFLEDGER_RETURN_IF_ERROR(reader.finish());
  return value;
}

}  // namespace proofledger

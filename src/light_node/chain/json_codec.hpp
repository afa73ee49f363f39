#pragma once

// The JSON form of the types in genesis files, receipt files and the HTTP API.
//
//   64-bit integer   decimal string (a number is also read)    smaller integer, bool   number, boolean
//   FixedBytes       hexadecimal string                        array of char           string
//   Bytes            hexadecimal string                        other vector            array
//   described struct object; an empty optional is omitted, and an unknown or missing field is an error
//
// A struct is described with BOOST_DESCRIBE_STRUCT. Any other type specializes JsonCodec.

#include <boost/describe.hpp>
#include <boost/json/value.hpp>
#include <boost/mp11/algorithm.hpp>
#include <concepts>
#include <limits>

#include "base/codec.hpp"
#include "base/hex.hpp"

namespace proofledger {

/// Has `static boost::json::value write(const Value&)` and
/// `static Status read(const boost::json::value&, const std::string& path, Value&)`.
template <typename Value>
struct JsonCodec;

template <typename Value>
boost::json::value write_json(const Value& value) {
  return JsonCodec<Value>::write(value);
}

/// `path` names `json` in error messages.
template <typename Value>
Result<Value> read_json(const boost::json::value& json, const std::string& path) {
  Value value{};
  PROOFLEDGER_RETURN_IF_ERROR(JsonCodec<Value>::read(json, path, value));
  return value;
}

Result<boost::json::value> parse_json(std::string_view text);
/// Returns indented text that ends with a newline.
std::string format_indented_json(const boost::json::value& json);

/// Returns a file's text: the fields of the object `json`, preceded by "format_version".
std::string format_versioned_json(uint32_t format_version, const boost::json::value& json);
/// Checks "format_version" and returns the object without it.
Result<boost::json::value> parse_versioned_json(uint32_t format_version, std::string_view text);

/// Parses decimal digits without sign, space or suffix.
std::optional<uint64_t> parse_decimal(std::string_view text);

/// Returns the error for a value at `path` that is not what `expected` describes.
tl::unexpected<Error> make_json_error(const std::string& path, const boost::json::value& json,
                                      std::string_view expected);

template <>
struct JsonCodec<bool> {
  static boost::json::value write(bool value) { return value; }
  static Status read(const boost::json::value& json, const std::string& path, bool& value) {
    if (!json.is_bool()) return make_json_error(path, json, "a boolean");
    value = json.get_bool();
    return {};
  }
};

template <std::unsigned_integral Value>
struct JsonCodec<Value> {
  static constexpr bool is_string = sizeof(Value) == sizeof(uint64_t);

  static boost::json::value write(Value value) {
    return is_string ? boost::json::value(std::to_string(value)) : boost::json::value(value);
  }
  static Status read(const boost::json::value& json, const std::string& path, Value& value) {
    std::optional<uint64_t> number;
    if (json.is_uint64()) number = json.get_uint64();
    if (json.is_int64() && json.get_int64() >= 0) number = json.get_int64();
    if (is_string && json.is_string()) number = parse_decimal(json.get_string());
    if (!number || *number > std::numeric_limits<Value>::max()) {
      return make_json_error(path, json, fmt::format("an integer from 0 to {}", std::numeric_limits<Value>::max()));
    }
    value = static_cast<Value>(*number);
    return {};
  }
};

template <>
struct JsonCodec<std::string> {
  static boost::json::value write(const std::string& value) { return boost::json::value(value); }
  static Status read(const boost::json::value& json, const std::string& path, std::string& value) {
    if (!json.is_string()) return make_json_error(path, json, "a string");
    value = std::string_view(json.get_string());
    return {};
  }
};

template <size_t Size>
struct JsonCodec<std::array<char, Size>> {
  static boost::json::value write(const std::array<char, Size>& value) {
    return boost::json::string(value.data(), Size);
  }
  static Status read(const boost::json::value& json, const std::string& path, std::array<char, Size>& value) {
    if (!json.is_string() || json.get_string().size() != Size) {
      return make_json_error(path, json, fmt::format("a string of {} characters", Size));
    }
    std::ranges::copy(json.get_string(), value.begin());
    return {};
  }
};

template <>
struct JsonCodec<Bytes> {
  static boost::json::value write(ByteSpan value) { return boost::json::value(format_hex(value)); }
  static Status read(const boost::json::value& json, const std::string& path, Bytes& value);
};

template <size_t Size, typename Tag>
struct JsonCodec<FixedBytes<Size, Tag>> {
  static boost::json::value write(const FixedBytes<Size, Tag>& value) { return JsonCodec<Bytes>::write(value.bytes); }
  static Status read(const boost::json::value& json, const std::string& path, FixedBytes<Size, Tag>& value) {
    const auto bytes = read_json<Bytes>(json, path);
    if (!bytes || bytes->size() != Size) {
      return make_json_error(path, json, fmt::format("{} hexadecimal digits", 2 * Size));
    }
    std::ranges::copy(*bytes, value.bytes.begin());
    return {};
  }
};

template <typename Element>
struct JsonCodec<std::vector<Element>> {
  static boost::json::value write(const std::vector<Element>& value) {
    boost::json::array array;
    for (const Element& element : value) array.push_back(write_json(element));
    return array;
  }
  static Status read(const boost::json::value& json, const std::string& path, std::vector<Element>& value) {
    if (!json.is_array()) return make_json_error(path, json, "an array");
    for (const boost::json::value& element : json.get_array()) {
      const std::string element_path = fmt::format("{}[{}]", path, value.size());
      PROOFLEDGER_RETURN_IF_ERROR(JsonCodec<Element>::read(element, element_path, value.emplace_back()));
    }
    return {};
  }
};

/// The fields of a described struct from this index on are omitted if they have their default value, and may be
/// missing.
template <typename Value>
inline constexpr size_t first_omitted_json_field = SIZE_MAX;

template <typename Value>
  requires boost::describe::has_describe_members<Value>::value
struct JsonCodec<Value> {
  using Fields = boost::describe::describe_members<Value, boost::describe::mod_public>;
  static_assert(boost::mp11::mp_size<Fields>::value == boost::pfr::tuple_size_v<Value>, "a field is not described");

  static boost::json::value write(const Value& value) {
    boost::json::object object;
    boost::mp11::mp_for_each<Fields>([&](auto field) {
      const auto& member = value.*field.pointer;
      if constexpr (may_omit<decltype(field)>) {
        if (member == Value().*field.pointer) return;
      }
      write_field(object, field.name, member);
    });
    return object;
  }

  static Status read(const boost::json::value& json, const std::string& path, Value& value) {
    if (!json.is_object()) return make_json_error(path, json, "an object");
    for (const auto& entry : json.get_object()) {
      bool is_known = false;
      boost::mp11::mp_for_each<Fields>([&](auto field) { is_known |= entry.key() == field.name; });
      if (!is_known)
        return make_error("json_invalid", "{}.{:.80} is not a known field", path, std::string(entry.key()));
    }
    Status status;
    boost::mp11::mp_for_each<Fields>([&](auto field) {
      if (!status) return;
      const boost::json::value* member = json.get_object().if_contains(field.name);
      if (member == nullptr && may_omit<decltype(field)>) return;
      status = read_field(member, path + "." + field.name, value.*field.pointer);
    });
    return status;
  }

 private:
  template <typename Descriptor>
  static constexpr bool may_omit = boost::mp11::mp_find<Fields, Descriptor>::value >= first_omitted_json_field<Value>;

  template <typename Field>
  static void write_field(boost::json::object& object, const char* name, const Field& field) {
    if constexpr (codec_detail::is_instance<Field, std::optional>) {
      if (field) object[name] = write_json(*field);
    } else {
      object[name] = write_json(field);
    }
  }

  template <typename Field>
  static Status read_field(const boost::json::value* json, const std::string& path, Field& field) {
    if constexpr (codec_detail::is_instance<Field, std::optional>) {
      return json == nullptr ? Status() : read_field(json, path, field.emplace());
    } else {
      if (json == nullptr) return make_error("json_invalid", "{} is missing", path);
      return JsonCodec<Field>::read(*json, path, field);
    }
  }
};

}  // namespace proofledger

#include "ledger/payment_id.hpp"

#include <boost/endian/conversion.hpp>
#include <boost/locale/utf.hpp>
#include <charconv>
#include <optional>

namespace proofledger {
namespace {

constexpr HashDomain key_domain("proofledger payment key");
constexpr HashDomain slot_domain("proofledger id slot");

constexpr size_t time_size = 4;
constexpr size_t digest_size = payment_id_stem_size - time_size;
constexpr size_t reserved_prefix_size = 16;
constexpr size_t number_digit_count_max = 6;
constexpr uint64_t time_unit_ms = 1024;

constexpr std::string_view uuid_pattern = "xxxxxxxx-xxxx-xxxx-xxxx-xxxxxxxxxxxx";
constexpr size_t uuid_version_offset = 14;
constexpr size_t uuid_variant_offset = 19;
constexpr size_t ulid_size = 26;
constexpr size_t ulid_time_size = 10;
constexpr std::string_view hex_digits = "0123456789abcdef";
constexpr std::string_view ulid_digits = "0123456789abcdefghjkmnpqrstvwxyz";

char convert_to_lowercase(char character) {
  return character >= 'A' && character <= 'Z' ? static_cast<char>(character - 'A' + 'a') : character;
}

bool is_digit_of(std::string_view digits, char character) {
  return digits.find(convert_to_lowercase(character)) != std::string_view::npos;
}

/// Reads `text` as a big-endian number in the base of `digits`, and skips hyphens.
uint64_t parse_digits(std::string_view text, std::string_view digits) {
  uint64_t value = 0;
  for (const char character : text) {
    if (character != '-') value = (value * digits.size()) + digits.find(convert_to_lowercase(character));
  }
  return value;
}

Status validate_key(std::string_view key) {
  namespace utf = boost::locale::utf;
  size_t length = 0;
  for (const char* position = key.begin(); position != key.end(); ++length) {
    const auto offset = position - key.begin();
    const utf::code_point character = utf::utf_traits<char>::decode(position, key.end());
    if (character == utf::illegal || character == utf::incomplete) {
      return make_error("idempotency_key_invalid", "the idempotency key is not UTF-8 at byte {}", offset);
    }
  }
  if (length != 0 && length <= idempotency_key_length_max) return {};
  return make_error("idempotency_key_invalid", "the idempotency key has {} characters, expected 1 to {}", length,
                    idempotency_key_length_max);
}

bool ends_with_uuid(std::string_view key) {
  return key.size() >= uuid_pattern.size() &&
         std::ranges::equal(key.substr(key.size() - uuid_pattern.size()), uuid_pattern,
                            [](char character, char expected) {
                              return expected == '-' ? character == '-' : is_digit_of(hex_digits, character);
                            });
}

/// Returns 0 unless the lowercase `uuid` has version 7 and the variant of RFC 9562.
uint64_t read_uuid_time_ms(std::string_view uuid) {
  if (uuid[uuid_version_offset] != '7' || !is_digit_of("89ab", uuid[uuid_variant_offset])) return 0;
  return parse_digits(uuid.substr(0, uuid_version_offset), hex_digits);
}

/// Returns 0 unless `key` ends with a ULID.
uint64_t read_ulid_time_ms(std::string_view key) {
  if (key.size() < ulid_size) return 0;
  const std::string_view ulid = key.substr(key.size() - ulid_size);
  const auto is_ulid_digit = [](char character) { return is_digit_of(ulid_digits, character); };
  if (ulid.front() > '7' || !std::ranges::all_of(ulid, is_ulid_digit)) return 0;
  return parse_digits(ulid.substr(0, ulid_time_size), ulid_digits);
}

}  // namespace

Result<PaymentId> derive_payment_id(const Hash& chain_id, AccountId account_id, std::string_view key) {
  PROOFLEDGER_RETURN_IF_ERROR(validate_key(key));
  std::string text(key);
  uint64_t time_ms = 0;
  if (ends_with_uuid(text)) {
    const std::span<char> uuid = std::span(text).last(uuid_pattern.size());
    std::ranges::transform(uuid, uuid.begin(), convert_to_lowercase);
    time_ms = read_uuid_time_ms({uuid.data(), uuid.size()});
  } else {
    time_ms = read_ulid_time_ms(text);
  }

  // npos + 1 is 0, for a key of digits alone.
  const size_t digit_count = std::min(text.size() - (text.find_last_not_of("0123456789") + 1), number_digit_count_max);
  const size_t stem_size = text.size() - digit_count;
  uint32_t number = 0;
  std::from_chars(text.data() + stem_size, text.data() + text.size(), number);

  Writer writer;
  writer.write(chain_id);
  writer.write(account_id);
  writer.write(static_cast<uint8_t>(digit_count));
  writer.write_raw(text.data(), stem_size);
  const Hash digest = hash_bytes(key_domain, writer.get_bytes());

  PaymentId id;
  boost::endian::store_big_u32(id.bytes.data(), static_cast<uint32_t>(time_ms / time_unit_ms));
  std::copy_n(digest.bytes.begin(), digest_size, id.bytes.begin() + time_size);
  return replace_payment_number(id, number);
}

uint32_t get_payment_number(const PaymentId& id) {
  return boost::endian::load_little_u32(&id.bytes[payment_id_stem_size]);
}

PaymentId replace_payment_number(PaymentId id, uint32_t number) {
  boost::endian::store_little_u32(&id.bytes[payment_id_stem_size], number);
  return id;
}

IdSlot derive_id_slot(const PaymentAttempt& payment) {
  std::array<uint8_t, digest_size + sizeof(uint32_t) + sizeof(uint16_t)> input{};
  std::copy_n(payment.id.bytes.begin() + time_size, digest_size, input.begin());
  boost::endian::store_little_u32(&input[digest_size], get_payment_number(payment.id) / slot_number_count);
  boost::endian::store_little_u16(&input[digest_size + sizeof(uint32_t)], payment.attempt);
  // Consecutive ids share a slot, and its hash is most of the cost of reading their states.
  thread_local std::optional<std::pair<decltype(input), Hash>> last_hash;
  if (!last_hash || last_hash->first != input) last_hash.emplace(input, hash_bytes(slot_domain, input));
  IdSlot slot;
  std::copy_n(payment.id.bytes.begin(), time_size, slot.bytes.begin());
  std::copy_n(last_hash->second.bytes.begin(), digest_size, slot.bytes.begin() + time_size);
  return slot;
}

bool is_reserved_id(const PaymentId& id) {
  return std::ranges::all_of(std::span(id.bytes).first<reserved_prefix_size>(), [](uint8_t byte) { return byte == 0; });
}

}  // namespace proofledger

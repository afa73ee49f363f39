#include "api/unmatched_payments.hpp"

#include "ledger/id_rules.hpp"
#include "ledger/transaction_format.hpp"

namespace proofledger {
namespace {

constexpr HashDomain key_reference_domain("proofledger idempotency key");
constexpr HashDomain tag_domain("proofledger idempotency tag");
constexpr HashDomain unmatched_id_domain("proofledger unmatched id");
constexpr size_t time_prefix_size = 4;

/// The inputs of the four kinds of ids differ in size.
PaymentId derive_unmatched_id(ByteSpan input) {
  const Hash hash = hash_bytes(unmatched_id_domain, input);
  PaymentId id;
  std::copy_n(hash.bytes.begin(), payment_id_stem_size - time_prefix_size, id.bytes.begin() + time_prefix_size);
  return replace_payment_number(id, unmatched_id_number);
}

}  // namespace

ClientReference derive_key_reference(std::string_view key) {
  ClientReference reference;
  const Hash hash = hash_bytes(key_reference_domain, as_byte_span(key));
  std::copy_n(hash.bytes.begin(), reference.bytes.size(), reference.bytes.begin());
  return reference;
}

KeyTag derive_key_tag(std::string_view key) {
  const Hash hash = hash_bytes(tag_domain, as_byte_span(key));
  return static_cast<KeyTag>((hash.bytes[0] << 8) | hash.bytes[1]);
}

PaymentId get_unmatched_marker_id() {
  return derive_unmatched_id({});
}

PaymentId derive_reference_id(const ClientReference& reference) {
  return derive_unmatched_id(reference.bytes);
}

PaymentId derive_tagged_id(const Operation& operation, KeyTag tag) {
  Operation canonical = replace_cosignatures(operation, {});
  if (const auto* transfer = find_kind<AtomicTransfer>(operation)) {
    AtomicTransfer sorted{transfer->legs, transfer->reference};
    std::ranges::sort(sorted.legs, {},
                      [](const Leg& leg) { return std::tuple(leg.sender, leg.recipient, leg.amount); });
    canonical = std::move(sorted);
  }
  Writer writer;
  write_operation(writer, canonical, TransactionFormat::version_1);
  writer.write(tag);
  return derive_unmatched_id(writer.get_bytes());
}

PaymentId derive_tag_id(KeyTag tag) {
  return derive_unmatched_id(encode(tag));
}

bool is_unmatched_id(const PaymentId& id) {
  return get_payment_number(id) == unmatched_id_number;
}

}  // namespace proofledger

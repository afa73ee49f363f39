#include "chain/generation.hpp"

namespace proofledger {
namespace {

constexpr uint8_t is_extended_bit = 2;

}  // namespace

void GenerationStart::encode_to(Writer& writer) const {
  Bytes generation_bytes = encode(generation);
  if (is_extended()) generation_bytes.back() |= is_extended_bit;
  for (const uint8_t byte : generation_bytes) writer.write(byte);
  writer.write(placeholder_count);
  writer.write(kept_tip);
  writer.write(trusted_height);
  if (!is_extended()) return;
  writer.write(suspends_payments);
  writer.write(holder_process_ids);
}

void GenerationStart::decode_from(Reader& reader) {
  *this = {};
  reader.read(generation.number);
  reader.read(generation.lock_height);
  reader.read(generation.lock_header_hash);
  reader.read(generation.first_retired_account);
  reader.read(generation.retired_account_count);
  reader.read(generation.suspends_openings);
  const auto flags = reader.read<uint8_t>();
  generation.keeps_certificates = (flags & 1) != 0;
  reader.read(placeholder_count);
  reader.read(kept_tip);
  reader.read(trusted_height);
  if (flags < is_extended_bit) return;
  reader.read(suspends_payments);
  reader.read(holder_process_ids);
  if (flags > (is_extended_bit | 1) || !is_extended()) reader.fail("the flags of a generation's start are invalid");
}

Hash hash_governance_claim(const Hash& chain_id, const GenerationStart& start) {
  return hash_values(HashDomain("proofledger generation start"), chain_id, start);
}

Status verify_generation_start(const Hash& chain_id, const Membership& membership, const StartGeneration& operation) {
  const auto& [start, signatures] = operation;
  if (start.placeholder_count > placeholder_count_max) {
    return make_error("recovery_invalid", "placeholder_count is {}, expected at most {}", start.placeholder_count,
                      placeholder_count_max);
  }
  return verify_governance_claim(membership, hash_governance_claim(chain_id, start), signatures);
}

}  // namespace proofledger

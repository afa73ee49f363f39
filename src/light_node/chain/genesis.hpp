#pragma once

#include <string>
#include <string_view>

#include "chain/membership.hpp"

namespace proofledger {

/// An ISO 4217 alphabetic code such as {'U', 'S', 'D'}.
using CurrencyCode = std::array<char, 3>;

struct Currency {
  CurrencyCode code{};
  uint8_t decimal_count = 0;
  /// Sum of all balances in minor units, at most 2^63 - 1. A genesis has the initial value.
  uint64_t supply = 0;

  bool operator==(const Currency&) const = default;
};

/// Checks the codes, their uniqueness, the decimal counts and the supplies.
Status validate_currencies(const std::vector<Currency>& currencies, const ErrorCode& error_code);

/// The lower bound leaves room for the statement and a signature.
inline constexpr uint32_t proof_size_min = 640;
inline constexpr uint32_t proof_size_max = 1U << 20;
/// One hour. Multiplied by any transaction count that a segment can have, it fits in a Duration.
inline constexpr uint64_t cpu_us_max = 3'600'000'000;

/// The cost and size of the stand-in proof.
struct ProofProfile {
  std::string name;
  uint64_t transfer_cpu_us = 0;
  uint64_t merged_child_cpu_us = 0;
  /// Exact size of every encoded proof.
  uint32_t proof_size = 0;
  uint64_t verify_cpu_us = 0;

  template <typename Visitor>
  void visit_settings(Visitor&& visit) {
    visit("transfer_cpu_us", transfer_cpu_us, 0, cpu_us_max);
    visit("merged_child_cpu_us", merged_child_cpu_us, 0, cpu_us_max);
    visit("proof_size", proof_size, proof_size_min, proof_size_max);
    visit("verify_cpu_us", verify_cpu_us, 0, cpu_us_max);
  }
};

/// Returns the built-in profile "dev", "reference" or "stark".
Result<ProofProfile> find_proof_profile(std::string_view name);

/// Everything that a validator or client needs to verify the chain. Its hash is the chain id.
struct Genesis {
  /// Random, so that two chains with equal parameters have different ids.
  Hash salt;
  uint64_t timestamp_ms = 0;
  ProofProfile proof_profile;
  Membership membership;
  std::vector<Currency> currencies;
  uint32_t account_count = 0;
  Hash state_root;
};

/// Checks the profile, the currencies and the membership. The error names the offending field.
Status validate_genesis(const Genesis& genesis);

std::string format_genesis_json(const Genesis& genesis);
/// Parses and validates. The error names the offending field.
Result<Genesis> parse_genesis_json(std::string_view text);

}  // namespace proofledger

#include "chain/genesis.hpp"

#include <algorithm>
#include <limits>
#include <set>

namespace proofledger {
namespace {

constexpr ErrorCode genesis_error_code = "genesis_invalid";
/// 10^18 is the largest power of ten below the supply limit.
constexpr uint8_t decimal_count_max = 18;
constexpr uint64_t supply_max = std::numeric_limits<int64_t>::max();

Status validate_proof_profile(const ProofProfile& profile) {
  if (profile.proof_size < proof_size_min || profile.proof_size > proof_size_max) {
    return make_error(genesis_error_code, "proof_profile.proof_size is {}, expected {} to {}", profile.proof_size,
                      proof_size_min, proof_size_max);
  }
  for (const auto& [name, cpu_us] : {std::pair{"transfer_cpu_us", profile.transfer_cpu_us},
                                     {"merged_child_cpu_us", profile.merged_child_cpu_us},
                                     {"verify_cpu_us", profile.verify_cpu_us}}) {
    if (cpu_us > cpu_us_max) {
      return make_error(genesis_error_code, "proof_profile.{} is {}, expected at most {}", name, cpu_us, cpu_us_max);
    }
  }
  return {};
}

}  // namespace

Status validate_currencies(const std::vector<Currency>& currencies, const ErrorCode& error_code) {
  if (currencies.empty()) return make_error(error_code, "currencies is empty, expected at least one entry");
  std::set<CurrencyCode> codes;
  for (size_t index = 0; index < currencies.size(); ++index) {
    const Currency& currency = currencies[index];
    const std::string_view code(currency.code.data(), currency.code.size());
    const bool is_uppercase = std::ranges::all_of(code, [](char letter) { return letter >= 'A' && letter <= 'Z'; });
    if (!is_uppercase || !codes.insert(currency.code).second) {
      return make_error(error_code, "currencies[{}].code is \"{}\", expected a unique code of three uppercase letters",
                        index, code);
    }
    if (currency.decimal_count > decimal_count_max) {
      return make_error(error_code, "currencies[{}].decimal_count is {}, expected at most {}", index,
                        currency.decimal_count, decimal_count_max);
    }
    if (currency.supply > supply_max) {
      return make_error(error_code, "currencies[{}].supply is {}, expected at most {}", index, currency.supply,
                        supply_max);
    }
  }
  return {};
}

Result<ProofProfile> find_proof_profile(std::string_view name) {
  const std::array<ProofProfile, 4> profiles{{
      {.name = "dev", .transfer_cpu_us = 100, .merged_child_cpu_us = 200, .proof_size = 1024},
      {.name = "reference", .transfer_cpu_us = 1000, .merged_child_cpu_us = 2000, .proof_size = 1024},
      {.name = "stark",
       .transfer_cpu_us = 13'000,
       .merged_child_cpu_us = 5'000'000,
       .proof_size = 256 * 1024,
       .verify_cpu_us = 10'000},
      // journal/decisions/proving/parallel-proofs.md derives these costs.
      {.name = "whir",
       .transfer_cpu_us = 21'400,
       .merged_child_cpu_us = 6'160'000,
       .proof_size = 223 * 1024,
       .verify_cpu_us = 10'000},
  }};
  const auto* profile = std::ranges::find(profiles, name, &ProofProfile::name);
  if (profile == profiles.end()) {
    return make_error("proof_profile_unknown", "proof profile is \"{}\", expected dev, reference, stark or whir", name);
  }
  return *profile;
}

Status validate_genesis(const Genesis& genesis) {
  PROOFLEDGER_RETURN_IF_ERROR(validate_proof_profile(genesis.proof_profile));
  PROOFLEDGER_RETURN_IF_ERROR(validate_currencies(genesis.currencies, genesis_error_code));
  if (genesis.membership.epoch != 0) {
    return make_error(genesis_error_code, "membership.epoch is {}, expected 0", genesis.membership.epoch);
  }
  return validate_membership(genesis.membership);
}

}  // namespace proofledger

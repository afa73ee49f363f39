#include "chain/genesis.hpp"
#include "chain/membership_json.hpp"

namespace proofledger {

BOOST_DESCRIBE_STRUCT(ProofProfile, (), (name, transfer_cpu_us, merged_child_cpu_us, proof_size, verify_cpu_us))
BOOST_DESCRIBE_STRUCT(Genesis, (),
                      (salt, timestamp_ms, proof_profile, membership, currencies, account_count, state_root))

constexpr uint32_t genesis_format_version = 1;

std::string format_genesis_json(const Genesis& genesis) {
  return format_versioned_json(genesis_format_version, write_json(genesis));
}

Result<Genesis> parse_genesis_json(std::string_view text) {
  const auto json = parse_versioned_json(genesis_format_version, text);
  PROOFLEDGER_RETURN_IF_ERROR(json);
  auto genesis = read_json<Genesis>(*json, "genesis");
  PROOFLEDGER_RETURN_IF_ERROR(genesis);
  PROOFLEDGER_RETURN_IF_ERROR(validate_genesis(*genesis));
  return genesis;
}

}  // namespace proofledger

#pragma once

// The JSON forms of the registry and its changes.

#include "chain/membership_json.hpp"
#include "ledger/operation.hpp"

namespace proofledger {

/// An enumeration as the name that `GetName` returns.
template <typename Enum, const char* (*GetName)(Enum)>
struct NamedEnumCodec {
  static boost::json::value write(Enum enumerator) { return GetName(enumerator); }

  static Status read(const boost::json::value& value, const std::string& path, Enum& enumerator) {
    for (int number = 0; number <= static_cast<int>(get_last_enumerator(enumerator)); ++number) {
      enumerator = static_cast<Enum>(number);
      if (value == write(enumerator)) return {};
    }
    return make_json_error(path, value, fmt::format("a name such as {}", GetName(Enum{})));
  }
};

template <>
struct JsonCodec<Role> : NamedEnumCodec<Role, get_role_name> {};

BOOST_DESCRIBE_STRUCT(NewCurrency, (), (code, decimal_count))
BOOST_DESCRIBE_STRUCT(RoleAssignment, (), (role, account_id, currency))
BOOST_DESCRIBE_STRUCT(Generation, (),
                      (number, lock_height, lock_header_hash, first_retired_account, retired_account_count,
                       suspends_openings, keeps_certificates))
BOOST_DESCRIBE_STRUCT(Registry, (), (sequence, currencies, roles, generations))
template <>
inline constexpr size_t first_omitted_json_field<Registry> = 3;
BOOST_DESCRIBE_STRUCT(RegistryDelta, (), (epoch, sequence, currencies, grants, revocations))
BOOST_DESCRIBE_STRUCT(ChangeRegistry, (), (delta, signatures))
BOOST_DESCRIBE_STRUCT(BlockKey, (), (height, ordering_id))
BOOST_DESCRIBE_STRUCT(GenerationStart, (),
                      (generation, placeholder_count, kept_tip, trusted_height, suspends_payments, holder_process_ids))
template <>
inline constexpr size_t first_omitted_json_field<GenerationStart> = 4;
BOOST_DESCRIBE_STRUCT(StartGeneration, (), (start, signatures))

}  // namespace proofledger

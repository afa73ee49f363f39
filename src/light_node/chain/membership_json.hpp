#pragma once

// Describes the membership types for write_json() and read_json().

#include "chain/json_codec.hpp"
#include "chain/membership_delta.hpp"

namespace proofledger {

template <>
struct JsonCodec<ReleaseNumber> {
  static boost::json::value write(ReleaseNumber value) { return boost::json::value(format_release(value)); }
  static Status read(const boost::json::value& json, const std::string& path, ReleaseNumber& value);
};

BOOST_DESCRIBE_STRUCT(Currency, (), (code, decimal_count, supply))
BOOST_DESCRIBE_STRUCT(ValidatorMember, (), (identity_key, voting_key, proof_of_possession, stake, address))
BOOST_DESCRIBE_STRUCT(ProducerMember, (), (identity_key, is_archive, failure_domain, address))
BOOST_DESCRIBE_STRUCT(ProverMember, (), (proving_key, home_producer, address))
BOOST_DESCRIBE_STRUCT(AggregatorMember, (), (identity_key, failure_domain, address))
BOOST_DESCRIBE_STRUCT(CustodyPolicy, (), (signer_count_min, failure_domain_count_min, archive_count_min))
BOOST_DESCRIBE_STRUCT(Membership, (),
                      (epoch, validators, producers, provers, custody_policy, governance_keys, governance_threshold,
                       aggregators, release))
BOOST_DESCRIBE_STRUCT(ValidatorUpdate, (), (index, member))
BOOST_DESCRIBE_STRUCT(ProducerUpdate, (), (index, member))
BOOST_DESCRIBE_STRUCT(ProverUpdate, (), (index, member))
BOOST_DESCRIBE_STRUCT(AggregatorUpdate, (), (index, member))
BOOST_DESCRIBE_STRUCT(GovernanceUpdate, (), (keys, threshold))
BOOST_DESCRIBE_STRUCT(MembershipDelta, (),
                      (epoch, validators, producers, provers, custody_policy, governance, aggregators, release))
BOOST_DESCRIBE_STRUCT(GovernanceSignature, (), (key_index, signature))
BOOST_DESCRIBE_STRUCT(MembershipChange, (), (delta, signatures))

template <>
inline constexpr size_t first_omitted_json_field<Membership> = 7;
template <>
inline constexpr size_t first_omitted_json_field<MembershipDelta> = 6;

}  // namespace proofledger

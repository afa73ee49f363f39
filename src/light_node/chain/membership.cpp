#include "chain/membership.hpp"

#include <algorithm>
#include <charconv>
#include <set>

#include "base/hex.hpp"
#include "base/parallel.hpp"
#include "chain/custody.hpp"

namespace proofledger {
namespace {

constexpr uint32_t copy_count_min = 3;
/// The longest DNS name, a colon and a port.
constexpr size_t address_size_max = 253 + 6;
constexpr uint32_t has_aggregators_bit = uint32_t{1} << 31;
constexpr uint32_t has_release_bit = uint32_t{1} << 30;
constexpr ErrorCode error_code = "membership_invalid";

bool is_valid_address(std::string_view address) {
  const size_t colon_offset = address.rfind(':');
  if (colon_offset == std::string_view::npos || colon_offset == 0 || address.size() > address_size_max) return false;
  uint16_t port = 0;
  const char* end = address.data() + address.size();
  const auto [last, error] = std::from_chars(&address[colon_offset] + 1, end, port);
  return error == std::errc() && last == end && port != 0;
}

/// Validates members one at a time, and remembers the keys and addresses that must not repeat.
class MemberValidator {
 public:
  explicit MemberValidator(const Membership& membership) : membership_(membership) {}

  template <typename Member>
  Status validate_list(std::string_view name, const std::vector<Member>& members, size_t count_min,
                       size_t count_max = member_count_max) {
    const auto count =
        static_cast<size_t>(std::ranges::count_if(members, [](auto& member) { return member != Member{}; }));
    if (count < count_min || members.size() > count_max) {
      return make_error(error_code, "{} has {} entries, expected {} to {}", name, count, count_min, count_max);
    }
    for (size_t index = 0; index < members.size(); ++index) {
      if (!std::is_same_v<Member, PublicKey> && members[index] == Member{}) continue;
      PROOFLEDGER_RETURN_IF_ERROR(validate_member(fmt::format("{}[{}]", name, index), members[index]));
    }
    return {};
  }

 private:
  Status validate_member(const std::string& path, const PublicKey& key) {
    if (key == PublicKey{}) return make_error(error_code, "{} has a zero key", path);
    if (!keys_.insert(key).second) return make_error(error_code, "{} repeats the key {}", path, format_hex(key));
    return {};
  }

  Status validate_address(const std::string& path, const std::string& address) {
    if (!is_valid_address(address)) {
      return make_error(error_code, "{}.address is \"{}\", expected host:port", path, address);
    }
    if (!addresses_.insert(address).second) return make_error(error_code, "{} repeats the address {}", path, address);
    return {};
  }

  Status validate_member(const std::string& path, const ValidatorMember& validator) {
    if (validator.stake == 0 || validator.stake > total_stake_max - total_stake_) {
      return make_error(error_code, "{}.stake is {}, expected a positive stake and a total of at most {}", path,
                        validator.stake, total_stake_max);
    }
    total_stake_ += validator.stake;
    if (!voting_keys_.insert(validator.voting_key).second) {
      return make_error(error_code, "{} repeats the voting_key {}", path, format_hex(validator.voting_key));
    }
    if (!validator.address.empty()) PROOFLEDGER_RETURN_IF_ERROR(validate_address(path, validator.address));
    return validate_member(path, validator.identity_key);
  }

  /// For a producer or an aggregator.
  Status validate_member(const std::string& path, const auto& member) {
    PROOFLEDGER_RETURN_IF_ERROR(validate_address(path, member.address));
    return validate_member(path, member.identity_key);
  }

  Status validate_member(const std::string& path, const ProverMember& prover) {
    const auto& producers = membership_.producers;
    if (prover.home_producer >= producers.size() || producers[prover.home_producer].is_archive ||
        producers[prover.home_producer].is_vacant()) {
      return make_error(error_code, "{}.home_producer is {}, expected the index of a producer that is not an archive",
                        path, prover.home_producer);
    }
    PROOFLEDGER_RETURN_IF_ERROR(validate_address(path, prover.address));
    return validate_member(path, prover.proving_key);
  }

  const Membership& membership_;
  std::set<PublicKey> keys_;
  std::set<BlsPublicKey> voting_keys_;
  std::set<std::string_view> addresses_;
  uint64_t total_stake_ = 0;
};

Status validate_custody_policy(const Membership& membership) {
  const CustodyPolicy& policy = membership.custody_policy;
  if (policy.signer_count_min < copy_count_min || policy.failure_domain_count_min < copy_count_min) {
    return make_error(error_code, "custody_policy requires {} signers in {} failure domains, expected at least {} each",
                      policy.signer_count_min, policy.failure_domain_count_min, copy_count_min);
  }
  std::vector<CustodyAttestation> all_holders;
  for (uint32_t index = 0; index < membership.producers.size(); ++index) {
    if (!membership.producers[index].is_vacant()) all_holders.push_back({.producer_index = index});
  }
  if (const Status status = check_custody_policy(membership, all_holders); !status) {
    return make_error(error_code, "custody_policy is not satisfied by all producers: {}", status.error().message);
  }
  return {};
}

}  // namespace

void Membership::encode_to(Writer& writer) const {
  const auto write_fields = [&](const auto&... fields) { (writer.write(fields), ...); };
  const uint32_t flags =
      (aggregators.empty() ? 0 : has_aggregators_bit) | (release == initial_release ? 0 : has_release_bit);
  write_fields(epoch, validators, producers, provers, custody_policy, governance_keys, governance_threshold | flags);
  if (!aggregators.empty()) writer.write(aggregators);
  if (release != initial_release) writer.write(release);
}

void Membership::decode_from(Reader& reader) {
  *this = {};
  const auto read_fields = [&](auto&... fields) { (reader.read(fields), ...); };
  read_fields(epoch, validators, producers, provers, custody_policy, governance_keys, governance_threshold);
  const uint32_t flags = governance_threshold & (has_aggregators_bit | has_release_bit);
  governance_threshold &= ~flags;
  if ((flags & has_aggregators_bit) != 0) {
    reader.read(aggregators);
    if (aggregators.empty()) reader.fail("list of aggregators is empty");
  }
  if ((flags & has_release_bit) != 0) {
    reader.read(release);
    if (release == initial_release) reader.fail("release is the initial one");
  }
}

CustodyPolicy make_default_custody_policy(std::span<const ProducerMember> producers) {
  const auto holder_count = static_cast<uint32_t>(std::ranges::count(producers, false, &ProducerMember::is_vacant));
  const uint32_t fault_count = holder_count == 0 ? 0 : (holder_count - 1) / 3;
  std::set<uint32_t> archive_domains;
  for (const ProducerMember& producer : producers) {
    if (producer.is_archive) archive_domains.insert(producer.failure_domain);
  }
  return {
      .signer_count_min = std::max(copy_count_min, std::min(fault_count + copy_count_min, holder_count - fault_count)),
      .failure_domain_count_min = copy_count_min,
      .archive_count_min = archive_domains.size() >= 2 ? 1U : 0U,
  };
}

Hash hash_membership(const Membership& membership) {
  return hash_values(HashDomain("proofledger membership"), membership);
}

Status validate_membership(const Membership& membership) {
  MemberValidator validator(membership);
  PROOFLEDGER_RETURN_IF_ERROR(validator.validate_list("validators", membership.validators, 1));
  PROOFLEDGER_RETURN_IF_ERROR(
      validator.validate_list("producers", membership.producers, copy_count_min, producer_count_max));
  // A prover's home is not an archive, so there is at least one leader candidate.
  PROOFLEDGER_RETURN_IF_ERROR(validator.validate_list("provers", membership.provers, 1));
  PROOFLEDGER_RETURN_IF_ERROR(validator.validate_list("aggregators", membership.aggregators, 0, aggregator_count_max));
  PROOFLEDGER_RETURN_IF_ERROR(
      validator.validate_list("governance_keys", membership.governance_keys, 0, governance_key_count_max));
  const size_t key_count = membership.governance_keys.size();
  if (membership.governance_threshold > key_count || (key_count != 0 && membership.governance_threshold == 0)) {
    return make_error(error_code, "governance_threshold is {} with {} governance_keys", membership.governance_threshold,
                      key_count);
  }
  if (membership.release < initial_release) {
    return make_error(error_code, "release is {}, expected at least {}", format_release(membership.release),
                      format_release(initial_release));
  }
  return validate_custody_policy(membership);
}

Status verify_voting_key(const ValidatorMember& validator, size_t index) {
  if (!verify_possession(validator.voting_key, validator.proof_of_possession)) {
    return make_error("voting_key_invalid", "validators[{}].proof_of_possession does not verify under voting_key {}",
                      index, format_hex(validator.voting_key));
  }
  return {};
}

Status verify_voting_keys(const Membership& membership) {
  std::vector<Status> statuses(membership.validators.size());
  run_in_parallel(statuses.size(), get_core_count(), [&](size_t index) {
    const ValidatorMember& validator = membership.validators[index];
    if (!validator.is_vacant()) statuses[index] = verify_voting_key(validator, index);
  });
  for (const Status& status : statuses) PROOFLEDGER_RETURN_IF_ERROR(status);
  return {};
}

}  // namespace proofledger

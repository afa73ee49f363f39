#pragma once

// The public file with which an operator asks for a node's admission, to a genesis or to a running chain.

#include <filesystem>
#include <optional>

#include "chain/membership.hpp"
#include "runtime/node_id.hpp"

namespace proofledger {

/// What an operator decides about a node. Governance decides its index, its stake and a prover's home producer.
struct MemberRequest {
  /// "validator", "producer", "archive", "prover" or "aggregator".
  std::string role;
  /// "host:port". Empty for a validator that only dials out.
  std::string address;
  /// Required for producers, archives and aggregators, and only for them.
  std::optional<uint32_t> failure_domain;
};

struct VotingKey {
  BlsPublicKey public_key;
  BlsSignature proof_of_possession;
};

struct MemberFile {
  MemberRequest member;
  PublicKey identity_key;
  /// Validators only.
  std::optional<VotingKey> voting_key;
  /// Of the other fields, by the identity key. It proves possession of that key, and ties the voting key to it.
  Signature signature;
};

/// Returns `producer` for an archive too. Fails with "member_invalid".
Result<NodeRole> parse_member_role(std::string_view role);

/// Accepts a DNS name, an IPv4 address or a bracketed IPv6 address, with a port.
Status validate_address_syntax(std::string_view address);
/// Also refuses an address that cannot be dialled, such as 0.0.0.0.
Status validate_member_address(std::string_view address);

Result<MemberFile> create_member_file(const MemberRequest& request, const KeySeed& seed);

std::string format_member_file(const MemberFile& file);
/// Checks the fields, the signature and the proof of possession.
Result<MemberFile> parse_member_file(std::string_view text);
/// Errors name the path.
Result<MemberFile> load_member_file(const std::filesystem::path& path);
/// Loads the files in parallel. A directory stands for its *.json files, in the order of their names.
Result<std::vector<MemberFile>> load_member_files(const std::vector<std::filesystem::path>& paths);

}  // namespace proofledger

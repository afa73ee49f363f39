#include "governance/member_file.hpp"

#include "base/parallel.hpp"
#include "chain/json_codec.hpp"
#include "csv/csv_reader.hpp"
#include "files/text_file.hpp"
#include "governance/address_scope.hpp"
#include "net/address.hpp"

namespace proofledger {

BOOST_DESCRIBE_STRUCT(MemberRequest, (), (role, address, failure_domain))
BOOST_DESCRIBE_STRUCT(VotingKey, (), (public_key, proof_of_possession))
BOOST_DESCRIBE_STRUCT(MemberFile, (), (member, identity_key, voting_key, signature))

namespace {

namespace fs = std::filesystem;

constexpr uint32_t format_version = 1;
constexpr ErrorCode error_code = "member_invalid";

Hash hash_member_file(const MemberFile& file) {
  return hash_values(HashDomain("proofledger member file"), file.member, file.identity_key, file.voting_key);
}

Result<NodeRole> validate_request(const MemberRequest& request) {
  auto role = parse_member_role(request.role);
  PROOFLEDGER_RETURN_IF_ERROR(role);
  if (request.failure_domain.has_value() != (*role == NodeRole::producer || *role == NodeRole::aggregator)) {
    return make_error(error_code, "role {} {} failure_domain", request.role,
                      request.failure_domain ? "has no" : "requires a");
  }
  if (!request.address.empty() || *role != NodeRole::validator) {
    PROOFLEDGER_RETURN_IF_ERROR(validate_address_syntax(request.address));
  }
  return role;
}

Status validate_member_file(const MemberFile& file) {
  const auto role = validate_request(file.member);
  PROOFLEDGER_RETURN_IF_ERROR(role);
  if (file.voting_key.has_value() != (*role == NodeRole::validator)) {
    return make_error(error_code, "role {} {} voting_key", file.member.role, file.voting_key ? "has no" : "requires a");
  }
  if (file.voting_key && !verify_possession(file.voting_key->public_key, file.voting_key->proof_of_possession)) {
    return make_error(error_code, "proof_of_possession does not verify under the voting key");
  }
  if (!is_valid_public_key(file.identity_key) ||
      !verify_signature(file.identity_key, hash_member_file(file).bytes, file.signature)) {
    return make_error(error_code, "signature does not verify under identity_key; the file was modified");
  }
  return {};
}

std::vector<fs::path> expand_directories(const std::vector<fs::path>& paths) {
  std::vector<fs::path> files;
  for (const fs::path& path : paths) {
    if (!fs::is_directory(path)) {
      files.push_back(path);
      continue;
    }
    const auto first_index = std::ssize(files);
    for (const fs::directory_entry& entry : fs::directory_iterator(path)) {
      if (entry.path().extension() == ".json") files.push_back(entry.path());
    }
    std::sort(files.begin() + first_index, files.end());
  }
  return files;
}

}  // namespace

Result<NodeRole> parse_member_role(std::string_view role) {
  if (role == "validator") return NodeRole::validator;
  if (role == "producer" || role == "archive") return NodeRole::producer;
  if (role == "prover") return NodeRole::prover;
  if (role == "aggregator") return NodeRole::aggregator;
  return make_error(error_code, "role is {}, expected validator, producer, archive, prover or aggregator",
                    quote_field(role));
}

Status validate_address_syntax(std::string_view address) {
  const auto is_allowed = [](unsigned char byte) {
    return std::isalnum(byte) != 0 ||
           std::string_view(".-_:[]").find(static_cast<char>(byte)) != std::string_view::npos;
  };
  if (std::ranges::all_of(address, is_allowed) && parse_host_and_port(address)) return {};
  return make_error(error_code, "address is {}, expected HOST:PORT", quote_field(address));
}

Status validate_member_address(std::string_view address) {
  PROOFLEDGER_RETURN_IF_ERROR(validate_address_syntax(address));
  if (get_address_scope(address) != AddressScope::none) return {};
  return make_error(error_code, "address is {}, which no member can dial; expected the host's own name or address",
                    quote_field(address));
}

Result<MemberFile> create_member_file(const MemberRequest& request, const KeySeed& seed) {
  if (!request.address.empty()) PROOFLEDGER_RETURN_IF_ERROR(validate_member_address(request.address));
  return validate_request(request).map([&](NodeRole role) {
    const SigningKey identity_key(seed);
    MemberFile file{.member = request, .identity_key = identity_key.get_public_key()};
    if (role == NodeRole::validator) {
      const BlsSigningKey voting_key(seed);
      file.voting_key = {voting_key.get_public_key(), voting_key.prove_possession()};
    }
    file.signature = identity_key.sign(hash_member_file(file).bytes);
    return file;
  });
}

std::string format_member_file(const MemberFile& file) {
  return format_versioned_json(format_version, write_json(file));
}

Result<MemberFile> parse_member_file(std::string_view text) {
  auto file = parse_versioned_json(format_version, text).and_then([](const boost::json::value& json) {
    return read_json<MemberFile>(json, "member_file");
  });
  PROOFLEDGER_RETURN_IF_ERROR(file.and_then(validate_member_file));
  return file;
}

Result<MemberFile> load_member_file(const fs::path& path) {
  return read_text_file(path).and_then(parse_member_file).map_error([&](const Error& error) {
    return Error{error.code, fmt::format("member file {}: {}", path.string(), error.message)};
  });
}

Result<std::vector<MemberFile>> load_member_files(const std::vector<fs::path>& paths) {
  const std::vector<fs::path> file_paths = expand_directories(paths);
  std::vector<Result<MemberFile>> results(file_paths.size());
  run_in_parallel(results.size(), get_core_count(),
                  [&](size_t index) { results[index] = load_member_file(file_paths[index]); });
  std::vector<MemberFile> files;
  for (Result<MemberFile>& result : results) {
    PROOFLEDGER_RETURN_IF_ERROR(result);
    files.push_back(std::move(*result));
  }
  return files;
}

}  // namespace proofledger

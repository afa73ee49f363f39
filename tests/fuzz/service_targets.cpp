// HTTP requests, the messages outside of AnyMessage, and the files of imports and bulk openings.

#include "access/registry_exchange.hpp"
#include "chain/public_key_text.hpp"
#include "fuzz/parser_target.hpp"
#include "import/key_file.hpp"
#include "net/http_request_reader.hpp"
#include "node/member_report.hpp"
#include "payout/opening_file.hpp"
#include "payout/row_key.hpp"
#include "replication/messages.hpp"
#include "support/test_chain.hpp"

namespace proofledger {
namespace {

namespace fs = std::filesystem;

const SigningKey& get_signing_key() {
  static const SigningKey key(make_test_key_seed(make_producer_id(0)));
  return key;
}

/// Returns the first request of `text`, which arrives in chunks of `chunk_size` bytes.
std::optional<HttpRequest> read_http_request(std::string_view text, size_t chunk_size) {
  constexpr size_t body_size_max = 256;
  HttpRequestReader reader(body_size_max);
  std::string input;
  for (size_t offset = 0; offset < text.size() && !reader.is_complete(); offset += chunk_size) {
    input += text.substr(offset, chunk_size);
    if (!reader.has_header() && reader.parse_header(input)) return std::nullopt;
    if (reader.has_header() && reader.parse_body(input)) return std::nullopt;
  }
  if (!reader.is_complete()) return std::nullopt;
  Result<HttpRequest> request = reader.convert_header();
  if (!request) return std::nullopt;
  request->body = reader.take_body();
  PROOFLEDGER_ASSERT(request->body.size() <= body_size_max, "the body has {} bytes", request->body.size());
  return std::move(*request);
}

std::optional<HttpRequest> check_http_request(std::string_view text) {
  const std::optional<HttpRequest> whole = read_http_request(text, text.size());
  const std::optional<HttpRequest> split = read_http_request(text, 1 + text.size() % 61);
  PROOFLEDGER_ASSERT(!whole || !split || (whole->headers == split->headers && whole->body == split->body),
                     "the request depends on the chunk size");
  return whole;
}

std::vector<Bytes> make_http_requests() {
  return {copy_bytes("POST /v1/a?b=%20 HTTP/1.1\r\nHost: a\r\nExpect: 100-continue\r\nContent-Length: 2\r\n\r\n{}"),
          copy_bytes("POST /v1/a HTTP/1.1\r\nTransfer-Encoding: chunked\r\n\r\n2;a=b\r\n{}\r\n0\r\nA: b\r\n\r\n"),
          copy_bytes("HEAD / HTTP/1.0\r\nA: b\r\nA: c\r\n\r\n")};
}

FinalityProof make_finality_proof() {
  const TestChain chain;
  return chain.make_finality_proof(make_test_headers(chain.get_context().genesis_header, 2));
}

bool check_final_blocks(const FinalBlocks& answer) {
  static const TestChain chain;
  std::ignore = verify_finality_proof(chain.get_context(), answer.tip);
  std::ignore = verify_finality_proof(chain.get_context(), answer.proof);
  return true;
}

std::vector<ReplicationMessage> make_replication_messages() {
  return {ReplicaSubscription(), ReleasedHeader(), ProofResponse{make_finality_proof()},
          FinalBlocksRequest(),  DelayProbe(),     FinalBlocksChunk{1, Bytes(8), true}};
}

bool check_replication_message(const ReplicationMessage& message) {
  const auto* response = std::get_if<ProofResponse>(&message);
  return response == nullptr || check_final_blocks({.proof = response->proof});
}

TokenRegistry make_sealed_registry() {
  const TokenDigest digest = digest_token("plt_0123456789abcdef_" + std::string(64, 'a')).value();
  TokenRegistry registry{
      .tokens = {{"payouts", digest.secret_hash, {digest.id, {{1, 5}}, true, 100, 200, UINT64_MAX}}}};
  const Status status = seal_registry(registry, get_signing_key());
  PROOFLEDGER_ASSERT(status.has_value(), "sealing failed: {}", status.error().message);
  return registry;
}

std::vector<RegistryMessage> make_registry_messages() {
  return {RegistryVersion(), make_signed_registry(make_sealed_registry())};
}

bool check_registry_message(const RegistryMessage& message) {
  const Result<RegistryMessage> decoded = decode_registry_message(*encode_registry_message(message));
  const auto* registry = std::get_if<SignedRegistry>(&decoded.value());
  return registry == nullptr || open_signed_registry(*registry, get_signing_key().get_public_key()).has_value();
}

std::vector<std::vector<MemberReport>> make_member_reports() {
  return {{{make_validator_id(1), 5, "0.3.0", {{0, 4}, {1, 0}}}}};
}

bool check_member_reports(const std::vector<MemberReport>& reports) {
  static const TestChain chain;
  const auto decoded = decode_report_message(make_validator_id(0), *encode_report_message(reports));
  if (!decoded) return false;
  for (const MemberReport& report : *decoded) std::ignore = is_member_report_authentic(chain.get_context(), report);
  return true;
}

Result<ReleaseNumber> check_release(std::string_view text) {
  Result<ReleaseNumber> release = parse_release(text);
  PROOFLEDGER_ASSERT(!release || format_release(*release) == text, "{:?} is not canonical", text);
  return release;
}

/// Swapping two different fields must change the key.
Result<KeyTemplate> check_key_template(std::string_view text) {
  Result<KeyTemplate> key_template = KeyTemplate::parse_text(text);
  if (!key_template || key_template->get_columns().size() < 2) return key_template;
  std::vector<std::string_view> fields(key_template->get_columns().size(), "a");
  fields.front() = "aa";
  const Result<std::string> key = key_template->build_key(fields);
  std::swap(fields.front(), fields.back());
  PROOFLEDGER_ASSERT(!key || key_template->build_key(fields) != *key, "{:?} gives one key to different fields", text);
  return key_template;
}

Result<std::vector<OpeningRow>> check_opening_file(const fs::path& path) {
  const Currency currency{{'U', 'S', 'D'}, 2};
  RowErrors errors(path);
  auto rows = read_opening_file({.currencies = {currency}, .default_currency = currency.code}, errors);
  std::set<PaymentId> ids;
  for (const OpeningRow& row : rows.value_or(std::vector<OpeningRow>()))
    PROOFLEDGER_ASSERT(ids.insert(row.id).second, "the id {:?} was accepted twice", row.key);
  return rows;
}

constexpr std::string_view profile_seed = R"(column = ["id=Invoice"]
ignore-column = ["Name"]
id = "a-{Invoice}"
decimal-separator = "comma"
)";

}  // namespace

std::vector<FuzzTarget> list_service_targets() {
  const std::string public_key = format_public_key(get_signing_key().get_public_key());
  return {
      {"http_request", make_http_requests,
       [](ByteSpan input) { return check_http_request(as_string_view(input)).has_value(); }},
      make_value_target<ReplicationMessage>("replication_message", make_replication_messages,
                                            check_replication_message),
      make_value_target<FinalBlocks>(
          "final_blocks",
          [] { return std::vector<FinalBlocks>{{make_finality_proof(), 2, make_finality_proof(), {Bytes(8)}}}; },
          check_final_blocks),
      make_value_target<RegistryMessage>("registry_message", make_registry_messages, check_registry_message),
      make_value_target<std::vector<MemberReport>>("member_reports", make_member_reports, check_member_reports),
      make_parser_target("sealed_registry", format_registry_document(make_sealed_registry()), parse_registry_document),
      make_parser_target("release_number", "0.4", check_release),
      make_parser_target("public_key_text", public_key, parse_public_key),
      make_parser_target("key_template", "salary-{Period}/{Employee}", check_key_template),
      make_file_parser_target("payout_profile", profile_seed,
                              [](const fs::path& path) { return load_payout_profile(path, {}); }),
      make_file_parser_target("opening_csv", fmt::format("id,public_key,currency\na-1,{},USD\n", public_key),
                              check_opening_file),
      make_file_parser_target("key_list_csv",
                              "key,key_hex,nonce,sender,reference,operation,key_tag\na,,'1,2,r,,\n,62,3,,,00,7\n",
                              [](const fs::path& path) { return read_key_files({path}, Hash(), 1); })};
}

}  // namespace proofledger

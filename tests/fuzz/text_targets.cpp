// The parsers of text. Where a formatter exists, what was parsed must survive formatting and parsing again.

#include <boost/json/serialize.hpp>

#include "access/http_authentication.hpp"
#include "access/token_registry.hpp"
#include "api/batch_json.hpp"
#include "api/json.hpp"
#include "api/utc_time.hpp"
#include "base/hex.hpp"
#include "bench/trace.hpp"
#include "chain/json_codec.hpp"
#include "client/receipt_verification.hpp"
#include "consensus/settings.hpp"
#include "deployment/genesis_accounts.hpp"
#include "deployment/topology.hpp"
#include "files/key_file.hpp"
#include "fuzz/parser_target.hpp"
#include "fuzz/recording.hpp"
#include "history/account_rows.hpp"
#include "history/block_record.hpp"
#include "http_api/http_parameters.hpp"
#include "ledger/address.hpp"
#include "ledger/amount.hpp"
#include "net/address.hpp"
#include "net/http_target.hpp"
#include "node/config.hpp"
#include "payout/legs_file.hpp"
#include "payout/payout_results.hpp"
#include "payout/spreadsheet_amount.hpp"
#include "producer/settings.hpp"
#include "sessions/settings.hpp"
#include "support/test_chain.hpp"

namespace proofledger {
namespace {

namespace fs = std::filesystem;

template <typename Value>
bool are_values_equal(const Value& left, const Value& right) {
  return encode(left) == encode(right);
}

/// A grant has no binary encoding.
bool are_values_equal(const std::vector<TokenRecord>& left, const std::vector<TokenRecord>& right) {
  return std::ranges::equal(left, right, [](const TokenRecord& first, const TokenRecord& second) {
    return first.name == second.name && first.secret_hash == second.secret_hash && first.grant == second.grant;
  });
}

template <typename ValueMaker, typename Parser, typename Formatter>
FuzzTarget make_round_trip_target(std::string name, ValueMaker make_values, Parser parse, Formatter format) {
  const auto make_seeds = [=] {
    std::vector<Bytes> seeds;
    for (const auto& value : make_values()) seeds.push_back(copy_bytes(format(value)));
    return seeds;
  };
  const auto run_input = [=](ByteSpan input) {
    const auto value = parse(as_string_view(input));
    if (!value) return false;
    const std::string text = format(*value);
    const auto parsed_value = parse(text);
    PROOFLEDGER_ASSERT(parsed_value && are_values_equal(*parsed_value, *value), "\"{}\" parses to another value", text);
    return true;
  };
  return {std::move(name), make_seeds, run_input};
}

template <typename Value>
std::string format_json(const Value& value) {
  return boost::json::serialize(to_json(value));
}

Result<Genesis> load_genesis(std::string_view text) {
  auto genesis = parse_genesis_json(text);
  if (genesis) std::ignore = create_chain_context(*genesis);
  return genesis;
}

Result<ReceiptFile> load_receipt(std::string_view text) {
  auto receipt = parse_receipt_file(text);
  if (receipt) std::ignore = verify_receipt(get_recording().chain, receipt->receipt);
  return receipt;
}

std::vector<ReceiptFile> make_receipt_files() {
  const TestChain chain;
  const Handover handover =
      chain.make_handover(chain.get_context().genesis_header, {.validators = {{4, make_test_validator(4)}}});
  std::vector<ReceiptFile> files;
  for (Receipt& receipt : find_recorded_values<Receipt>()) files.push_back({std::move(receipt)});
  files.back().handovers = {handover};
  return files;
}

Result<NodeConfig> load_producer_config(const fs::path& path) {
  ProducerSettings producer;
  IngressSettings ingress;
  ConsensusSettings consensus;
  const std::array tables{SettingsTable("producer", producer), SettingsTable("ingress", ingress),
                          SettingsTable("consensus", consensus)};
  return load_node_config(path, NodeRole::producer, tables);
}

FuzzTarget make_amount_target(uint8_t decimal_count) {
  return make_round_trip_target(
      fmt::format("amount_{}_decimals", decimal_count), [] { return std::array<Amount, 2>{1250, amount_max}; },
      [=](std::string_view text) { return parse_amount(text, decimal_count); },
      [=](Amount amount) { return format_amount(amount, decimal_count); });
}

/// A separator that is chosen without a declared total must leave no other reading.
Result<Amount> check_spreadsheet_amount(std::string_view text) {
  const AmountParser parser({{'K', 'W', 'D'}, 3});
  DecimalSurvey survey;
  survey.add_amount(parser, text, 1);
  Result<Amount> amount = survey.choose_separator(std::nullopt).and_then([&](char separator) {
    return parser.read_amount(text, separator).amount;
  });
  for (const char separator : {'.', ','}) {
    const Result<Amount> other = parser.read_amount(text, separator).amount;
    PROOFLEDGER_ASSERT(!amount || !other || *other == *amount, "\"{}\" has two readings", text);
  }
  return amount;
}

/// An accepted file has the declared count and total, and its results lead back to each of its rows.
Result<PayoutFile> check_payout_file(const fs::path& path) {
  const PayoutFileOptions options{.profile = {.ignored_columns = {"name"}, .allows_plain_ids = true},
                                  .currency = {{'U', 'S', 'D'}, 2},
                                  .row_count = 2,
                                  .total_amount = 123950};
  RowErrors errors(path);
  Result<PayoutFile> file = read_payout_file(options, errors);
  if (!file) return file;
  std::vector<PayoutRow> rows;
  file->rows.visit_rows([&](const PayoutRow& row) { rows.push_back(row); });
  PROOFLEDGER_ASSERT(rows.size() == 2 && rows[0].id != rows[1].id && rows[0].amount + rows[1].amount == 123950,
                     "the {} rows do not match the control values", rows.size());
  const fs::path results_path = path.string() + ".results";
  const Result<EarlierResults> results =
      write_payout_results(results_path, *file).and_then([&] { return read_payout_results(results_path, *file); });
  PROOFLEDGER_ASSERT(results && results->removed_rows.empty() &&
                         results->rows[0].state == RecordedResult::State::unknown &&
                         results->rows[1].state == RecordedResult::State::unknown,
                     "the results lack the id {:?} or {:?}", rows[0].key, rows[1].key);
  return file;
}

Result<std::vector<Leg>> check_legs_file(const fs::path& path) {
  RowErrors errors(path);
  return read_legs_file(errors).and_then([&](const LegsFile& file) {
    return convert_legs(errors, file, 0, [](const LegRow&) { return Currency{{'U', 'S', 'D'}, 2}; });
  });
}

constexpr std::string_view payout_seed =
    "\xEF\xBB\xBFPayroll;;\r\nID;Recipient;Amount;Reference;Currency;Name\r\n"
    "\"=a;@1\";1;1.234,50;\"a\r\n\"\"b\"\"\";USD;x\r\n;;\r\n"
    "b-2;pl-0000000042-1135;$5;123e4567-e89b-12d3-a456-426614174000\r\nTotal;;1.239,50\r\n";

constexpr std::string_view token_seed =
    "plt_0123456789abcdef_0123456789abcdef0123456789abcdef0123456789abcdef0123456789abcdef";

std::array<std::vector<TokenRecord>, 1> make_token_registries() {
  const TokenDigest digest = digest_token(token_seed).value();
  return {{{{"payouts", digest.secret_hash, {digest.id, {{1, 5}, {9, 9}}, true, 100, 200, UINT64_MAX}}}}};
}

/// Takes a header name and its value, separated by a colon.
Result<GrantPtr> authenticate_header(std::string_view text) {
  static const AccessPolicy policy(make_token_registries().front(), /*allows_anonymous_clients=*/true);
  const size_t name_size = std::min(text.find(':'), text.size());
  HttpRequest request{.headers = {{"host", "localhost"}}};
  request.headers[std::string(text.substr(0, name_size))] = text.substr(std::min(name_size + 1, text.size()));
  return authenticate_http_request(policy, request, 0);
}

constexpr std::string_view config_seed = R"(role = "producer"
producer_endpoints = "127.0.0.1:7000,[::1]:7001"
genesis_file = "../genesis.json"
genesis_accounts_file = "accounts"
key_file = "/keys/node.key"
data_directory = "data"
http_address = "127.0.0.1:8000"
listen_address = "[::1]:9000"
network_thread_count = 2
log_level = "info"
[producer]
[ingress]
[consensus]
)";

constexpr std::string_view topology_seed = R"([[hosts]]
name = "first"
address = "127.0.0.1"
core_count = 2
producer_count = 4
prover_count = 1
validator_count = 4
public_http = true
)";

constexpr std::string_view trace_seed = R"(offset_us,sender,recipient,amount,action
0,1,2,100,submit
5,"2",3,7,submit_after:0
6,1,2,100,resubmit:0
7,1,4,1,conflict:0
8,1,2,100,status:0
9,1,2,3,invalid_signature
)";

Status check_statement_parameters(std::string_view target) {
  const auto request = parse_request_target(target);
  PROOFLEDGER_RETURN_IF_ERROR(request);
  HttpParameters parameters({}, request->query);
  parameters.take_range_start();
  parameters.take_range_end();
  parameters.take_known_block();
  parameters.take_payment_id(Hash(), parameters.take_account_id("account").value_or(0), parameters.take_text("key"));
  parameters.take_statement_cursor();
  parameters.take_transfer();
  return parameters.finish();
}

Bytes make_block_record(uint32_t format_version) {
  const std::array batches{hash_batch({.transactions = std::vector<Transaction>(2)})};
  return encode_block_record({}, *create_block({}, 0, batches), format_version);
}

}  // namespace

std::vector<FuzzTarget> list_text_targets() {
  return {
      make_round_trip_target(
          "genesis_json", [] { return std::array{get_recording().chain.genesis}; }, load_genesis, format_genesis_json),
      make_round_trip_target(
          "transaction_json", [] { return find_recorded_values<Transaction>(64); }, parse_transaction_json,
          format_json<Transaction>),
      make_round_trip_target("receipt_json", make_receipt_files, load_receipt,
                             [](const ReceiptFile& file) { return format_receipt_file(file.receipt, file.handovers); }),
      make_round_trip_target(
          "account_proof_json", [] { return find_recorded_values<AccountProofAnswer>(); },
          [](std::string_view text) { return parse_json(text).and_then(read_account_proof_json); },
          format_json<AccountProofAnswer>),
      make_round_trip_target(
          "batch_json", [] { return std::array{std::vector<Transaction>(2)}; }, parse_batch_json, format_batch_json),
      make_parser_target("status_request_json",
                         R"({"transactions": [{"sender": 1, "nonce": "2", "expiry_height": "3"}]})",
                         parse_status_requests_json),
      make_parser_target(
          "http_parameters",
          "/?from_time=2027-01-31&through_date=2027-02-01&cursor=1-2-3&account=pl-0000000042-1135&key=a+1"
          "&known_block=5-0123456789abcdef",
          check_statement_parameters),
      make_parser_target("payment_request_json",
                         R"({"payments": [{"account_id": "pl-0000000042-1135", "key": "a-1"}]})",
                         [](std::string_view text) { return parse_payment_requests_json(Hash(), text); }),
      make_round_trip_target(
          "conflict_report_json",
          [] { return std::array{ConflictReport{find_recorded_values<FinalityProof>().front()}}; },
          parse_conflict_report_json,
          [](const ConflictReport& report) {
            return fmt::format(R"({{"finality": {}}})", format_json(report.finality));
          }),
      make_round_trip_target(
          "stream_cursor", [] { return std::array{StreamCursor{{5, 2}, {"0123456789abcdef", {7, 3}}}}; },
          parse_stream_cursor, format_stream_cursor),
      make_parser_target("utc_time", "2027-01-31T12:00:00.250Z", parse_utc_time),
      make_parser_target("account_row", "\x01\x02\x03\x01\x05\x06",
                         [](std::string_view bytes) { return decode_account_row({9, 0}, as_byte_span(bytes)); }),
      make_parser_target(
          "unpacked_block_record", as_string_view(make_block_record(unpacked_block_format)),
          [](std::string_view bytes) { return decode_block_record(as_byte_span(bytes), unpacked_block_format); }),
      make_parser_target(
          "block_record", as_string_view(make_block_record(packed_block_format)),
          [](std::string_view bytes) { return decode_block_record(as_byte_span(bytes), packed_block_format); }),
      make_amount_target(0),
      make_amount_target(2),
      make_round_trip_target(
          "address", [] { return std::array<AccountId, 2>{42, UINT32_MAX}; }, parse_address, format_address),
      make_parser_target("spreadsheet_amount", "KWD 1,234.567", check_spreadsheet_amount),
      make_file_parser_target("legs_csv", "sender,recipient,amount,currency\n1,2,\"1,234.50\",USD\n", check_legs_file),
      make_file_parser_target("payout_csv", payout_seed, check_payout_file),
      make_parser_target("api_token", token_seed, digest_token),
      make_parser_target("http_authorization", fmt::format("authorization:Bearer {}", token_seed), authenticate_header),
      make_parser_target("http_host", "host:[::1]:8000", authenticate_header),
      make_round_trip_target("token_registry", make_token_registries, parse_token_registry, format_token_registry),
      make_parser_target("hex", "00aBff", parse_hex),
      make_parser_target("http_target", "/v1/accounts/%34?proof=true&a+b=%20", parse_request_target),
      make_parser_target("host_and_port", "[::1]:8000", parse_host_and_port),
      make_file_parser_target("key_file", std::string(64, 'a') + "\n", read_key_file),
      make_file_parser_target("node_config", config_seed, load_producer_config),
      make_file_parser_target(
          "topology", topology_seed,
          [](const fs::path& path) { return read_topology_file(path).and_then(validate_topology); }),
      make_file_parser_target("trace_csv", trace_seed, [](const fs::path& path) { return read_trace_file(path, 10); }),
      make_file_parser_target("balances_csv", "wallet,balance\r\n0,100\r\n7,\"5\"\r\n",
                              [](const fs::path& path) { return read_opening_balances(path, 10); }),
  };
}

}  // namespace proofledger

// The readers of xlsx workbooks and pain.001 messages, and of the cursors and secrets of webhooks.

#include <boost/algorithm/string/split.hpp>
#include <fstream>

#include "fuzz/targets.hpp"
#include "payout/status_report.hpp"
#include "stream/outcome_cursor.hpp"
#include "support/corporate_files.hpp"
#include "support/temporary_directory.hpp"
#include "webhook/webhook_secret.hpp"
#include "xml/xml_reader.hpp"

namespace proofledger {
namespace {

std::filesystem::path get_file_path(const char* name) {
  static const TemporaryDirectory directory;
  return directory.get_path() / name;
}

std::vector<Bytes> make_seeds(std::string_view text) {
  return {Bytes(text.begin(), text.end())};
}

/// An accepted file has the total of both seeds.
Result<PayoutFile> read_input_file(uint32_t row_count) {
  constexpr Amount total_amount = 123950;
  RowErrors errors(get_file_path("input"));
  Result<PayoutFile> file = read_payout_file({.profile = {.allows_plain_ids = true},
                                              .currency = {{'U', 'S', 'D'}, 2},
                                              .row_count = row_count,
                                              .total_amount = total_amount,
                                              .sender = 2},
                                             errors);
  Amount sum = 0;
  if (file) file->rows.visit_rows([&](const PayoutRow& row) { sum += row.amount; });
  PROOFLEDGER_ASSERT(!file || sum == total_amount, "the rows add up to {}", sum);
  return file;
}

WorkbookParts make_seed_workbook() {
  const std::string rows = fmt::format(
      R"(<row>{}{}{}{}</row><row r="3"><c r="A3" t="s"><v>0</v></c><c><v>7</v></c>{}<c t="str"><f/><v>_x0041_</v></c>)"
      "</row>",
      make_text_cell("id"), make_text_cell("recipient"), make_text_cell("amount"), make_text_cell("reference"),
      make_number_cell("1.2395E3", 1));
  return make_workbook(rows, R"([$$-409]#,##0.00_);\("y"\))", "<si><r><t>a-1</t></r></si>");
}

/// The input has the parts, each before a zero byte, since a mutated archive would only fail its checksums.
bool read_workbook_parts(ByteSpan input) {
  std::vector<std::string> texts;
  boost::split(texts, as_string_view(input), [](char byte) { return byte == '\0'; });
  WorkbookParts parts = make_seed_workbook();
  texts.resize(parts.size());
  auto text = texts.begin();
  for (auto& [name, part] : parts) part = *text++;
  write_zip_file(get_file_path("input"), parts, /*is_compressed=*/false);
  return read_input_file(1).has_value();
}

std::vector<Bytes> make_archive_seeds() {
  std::vector<Bytes> seeds;
  for (const bool is_compressed : {false, true}) {
    write_zip_file(get_file_path("input"), make_seed_workbook(), is_compressed);
    std::ifstream file(get_file_path("input"), std::ios::binary);
    seeds.emplace_back(std::istreambuf_iterator<char>(file), std::istreambuf_iterator<char>());
  }
  return seeds;
}

bool read_archive(ByteSpan input) {
  std::ofstream(get_file_path("input"), std::ios::binary) << as_string_view(input);
  return read_input_file(1).has_value();
}

/// The status report of an accepted message is well-formed.
bool read_message(ByteSpan input) {
  std::ofstream(get_file_path("input")) << as_string_view(input);
  const Result<PayoutFile> file = read_input_file(3);
  if (!file || !file->message) return false;
  const Status status = write_status_report(get_file_path("report"), *file, "id", "2027-01-31T12:00:00Z").and_then([] {
    std::ifstream report(get_file_path("report"));
    XmlHandler handler;
    return read_xml(
        [&](std::span<char> buffer) {
          return static_cast<size_t>(report.read(buffer.data(), std::ssize(buffer)).gcount());
        },
        handler);
  });
  PROOFLEDGER_ASSERT(status.has_value(), "the status report is invalid: {}", status.error().message);
  return true;
}

bool read_cursor(ByteSpan input) {
  const Result<OutcomeCursor> cursor = parse_outcome_cursor(as_string_view(input));
  PROOFLEDGER_ASSERT(!cursor || parse_outcome_cursor(format_outcome_cursor(*cursor)) == *cursor,
                     "{:?} parses to another cursor", format_outcome_cursor(*cursor));
  return cursor.has_value();
}

}  // namespace

std::vector<FuzzTarget> list_corporate_file_targets() {
  const auto make_workbook_seeds = [] {
    std::string text;
    for (const auto& [name, part] : make_seed_workbook()) text.append(part) += '\0';
    return make_seeds(text);
  };
  return {{"payout_xlsx", make_workbook_seeds, read_workbook_parts},
          {"payout_zip", make_archive_seeds, read_archive},
          {"payout_pain001", [] { return make_seeds(sample_credit_transfers); }, read_message},
          {"outcome_cursor", [] { return make_seeds(format_outcome_cursor({{5, 2}, Hash(), 7})); }, read_cursor},
          {"webhook_secret", [] { return make_seeds("whsec_" + std::string(32, 'A')); },
           [](ByteSpan input) { return parse_webhook_secret(as_string_view(input)).has_value(); }}};
}

}  // namespace proofledger

#include "iso20022/credit_transfers.hpp"

#include <fstream>
#include <set>

#include "iso20022/iso_values.hpp"
#include "ledger/address.hpp"
#include "ledger/amount.hpp"
#include "xml/xml_reader.hpp"

namespace proofledger {
namespace {

constexpr std::string_view message_path = "/Document/CstmrCdtTrfInitn";
constexpr std::string_view header_path = "/Document/CstmrCdtTrfInitn/GrpHdr";
constexpr std::string_view group_path = "/Document/CstmrCdtTrfInitn/PmtInf";
constexpr std::string_view transfer_path = "/Document/CstmrCdtTrfInitn/PmtInf/CdtTrfTxInf";
/// Above the limit of a reference.
constexpr size_t remittance_size_max = 4096;

/// The texts of those elements below one element that may occur only once.
class UniqueFields {
 public:
  UniqueFields(std::initializer_list<std::string_view> paths) {
    for (const std::string_view path : paths) fields_.push_back({path});
  }

  void clear_values() {
    for (Field& field : fields_) field.is_set = false;
  }

  /// Ignores other paths.
  Status set_value(std::string_view path, std::string_view text) {
    const auto field = std::ranges::find(fields_, path, &Field::path);
    if (field == fields_.end()) return {};
    if (std::exchange(field->is_set, true)) return make_error("pain_invalid", "{} occurs twice", path);
    field->text = trim_xml_text(text);
    return {};
  }

  std::optional<std::string_view> find_value(std::string_view path) const {
    const auto field = std::ranges::find(fields_, path, &Field::path);
    return field->is_set ? std::optional<std::string_view>(field->text) : std::nullopt;
  }

  Result<std::string_view> get_value(std::string_view path) const {
    const std::string_view text = find_value(path).value_or("");
    if (text.empty()) return make_error("pain_invalid", "{} is missing or empty", path);
    return text;
  }

  /// A status report repeats identifiers, so they must be valid.
  Status copy_identifier(std::string_view path, bool is_required, std::string& identifier) const {
    if (is_required) PROOFLEDGER_RETURN_IF_ERROR(get_value(path));
    identifier = find_value(path).value_or("");
    if (is_xml_text(identifier, iso_identifier_length_max)) return {};
    return make_error("pain_invalid", "{} {} has over {} characters", path, quote_field(identifier),
                      iso_identifier_length_max);
  }

 private:
  struct Field {
    std::string_view path;
    std::string text;
    bool is_set = false;
  };

  std::vector<Field> fields_;
};

/// The transfers of a group or of the message.
struct TransferTotals {
  uint32_t count = 0;
  /// Saturates above amount_max.
  Amount sum = 0;
  /// The sum then lacks an amount, so it is not compared.
  bool has_invalid_amount = false;

  void add_transfer(const Result<Amount>& amount) {
    ++count;
    sum += std::min(amount.value_or(0), amount_max + 1 - sum);
    has_invalid_amount |= !amount;
  }
};

bool is_version_4_uuid(std::string_view text) {
  constexpr std::string_view pattern = "xxxxxxxx-xxxx-4xxx-yxxx-xxxxxxxxxxxx";
  return std::ranges::equal(pattern, text, [](char symbol, char character) {
    if (symbol != 'x' && symbol != 'y') return symbol == character;
    return std::string_view(symbol == 'x' ? "0123456789abcdef" : "89ab").find(character) != std::string_view::npos;
  });
}

/// National variants have the name within another namespace, such as ".../pain.001.001.03.ch.02.xsd".
std::string_view find_message_name(std::string_view namespace_name) {
  constexpr size_t name_size = std::string_view("pain.001.001.03").size();
  const size_t offset = std::min(namespace_name.find("pain.001."), namespace_name.size());
  const std::string_view name = namespace_name.substr(offset, name_size);
  const bool is_valid = name.size() == name_size && name.find_first_not_of("0123456789.", 4) == std::string_view::npos;
  return is_valid ? name : std::string_view();
}

/// Returns the path of a descendant of `ancestor`, relative to it.
std::optional<std::string_view> make_relative_path(std::string_view path, std::string_view ancestor) {
  if (path.size() <= ancestor.size() || path[ancestor.size()] != '/' || !path.starts_with(ancestor)) return {};
  return path.substr(ancestor.size() + 1);
}

void append_remittance(std::string& joined, std::string_view text) {
  text = trim_xml_text(text);
  if (text.empty() || joined.size() > remittance_size_max) return;
  joined.append(joined.empty() ? "" : " ").append(text);
}

class CreditTransferReader : public XmlHandler {
 public:
  CreditTransferReader(const CreditTransferRules& rules, RowErrors& errors,
                       const std::function<void(const CreditTransfer&)>& on_transfer)
      : rules_(rules), errors_(errors), on_transfer_(on_transfer) {}

  Status start_element(const XmlElement& element) override {
    if (message_.name.empty()) return start_document(element);
    if (element.path == transfer_path) return start_transfer();
    if (element.path == header_path) header_line_number_ = get_line_number();
    if (element.path == group_path) {
      group_.clear_values();
      group_totals_ = {};
      group_line_number_ = get_line_number();
    }
    if (make_relative_path(element.path, transfer_path) == "Amt/InstdAmt")
      currency_code_ = element.find_attribute("Ccy").value_or("");
    return {};
  }

  Status end_element(std::string_view path, std::string_view text) override {
    if (const auto in_transfer = make_relative_path(path, transfer_path)) {
      if (*in_transfer == "RmtInf/Ustrd") append_remittance(transfer_.remittance_text, text);
      if (*in_transfer == "RmtInf/Strd/CdtrRefInf/Ref") append_remittance(creditor_references_, text);
      add_field(transfer_fields_, *in_transfer, text);
    } else if (path == transfer_path) {
      finish_transfer();
    } else if (const auto in_group = make_relative_path(path, group_path)) {
      add_field(group_, *in_group, text);
    } else if (path == group_path) {
      return finish_group();
    } else if (const auto in_header = make_relative_path(path, header_path)) {
      add_field(header_, *in_header, text);
    } else if (path == message_path) {
      has_message_ = true;
    }
    return {};
  }

  Result<CreditTransferMessage> finish_message() && {
    if (!has_message_)
      return make_error("pain_invalid", "has no CstmrCdtTrfInitn; {} precedes the supported versions", message_.name);
    if (!instruction_names_.empty()) {
      return make_error("column_unknown",
                        "has the instructions {}, which may change the meaning of a payment; give --ignore-column NAME "
                        "for each that does not",
                        fmt::join(instruction_names_, ", "));
    }
    if (totals_.count == 0) return make_error("pain_invalid", "has no CdtTrfTxInf");
    report_errors(header_line_number_, {header_.copy_identifier("MsgId", /*is_required=*/true, message_.id),
                                        header_.get_value("NbOfTxs").map([](std::string_view) {}),
                                        check_control_values(header_, totals_, "the message")});
    message_.transfer_count = totals_.count;
    if (header_.find_value("CtrlSum")) message_.control_sum = totals_.sum;
    return std::move(message_);
  }

 private:
  Status start_document(const XmlElement& root) {
    message_.name = find_message_name(root.namespace_name);
    if (root.path == "/Document" && !message_.name.empty()) return {};
    return make_error("pain_invalid", "is no pain.001 message: its root is {} in the namespace {:?}",
                      quote_field(root.path.substr(1)), std::string(root.namespace_name.substr(0, 100)));
  }

  /// Returns true if there is none.
  bool report_errors(uint64_t line_number, std::initializer_list<Status> statuses) {
    for (const Status& status : statuses) {
      if (!status) errors_.add_error(line_number, status.error());
    }
    return std::ranges::all_of(statuses, &Status::has_value);
  }

  void add_field(UniqueFields& fields, std::string_view path, std::string_view text) {
    constexpr std::array<std::string_view, 5> instructions{"InstrForDbtrAgt", "InstrForCdtrAgt", "XchgRateInf",
                                                           "ChqInstr", "MndtRltdInf"};
    const auto names_element = [&](const std::string& name) { return name == path; };
    if (std::ranges::count(instructions, path) != 0 && std::ranges::none_of(rules_.ignored_elements, names_element))
      instruction_names_.emplace(path);
    if (const Status status = fields.set_value(path, text); !status)
      errors_.add_error(get_line_number(), status.error());
  }

  Status start_transfer() {
    if (totals_.count == rules_.transfer_count_max)
      return make_error("payout_too_large", "has over {} transfers", rules_.transfer_count_max);
    transfer_fields_.clear_values();
    transfer_.line_number = get_line_number();
    transfer_.remittance_text.clear();
    creditor_references_.clear();
    return {};
  }

  Status check_currency(std::string_view name, std::optional<std::string_view> code) const {
    if (!code || std::ranges::equal(*code, rules_.currency.code)) return {};
    return make_error("currency_mismatch", "{} is {}, expected {}", name, quote_field(*code),
                      fmt::join(rules_.currency.code, ""));
  }

  Result<Amount> parse_transfer_amount() const {
    if (transfer_fields_.find_value("Amt/EqvtAmt"))
      return make_error("pain_invalid", "EqvtAmt asks for a currency exchange, which a payout does not make");
    const Result<std::string_view> text = transfer_fields_.get_value("Amt/InstdAmt");
    PROOFLEDGER_RETURN_IF_ERROR(text);
    PROOFLEDGER_RETURN_IF_ERROR(check_currency("Ccy", currency_code_));
    return parse_decimal("InstdAmt", *text);
  }

  Result<Amount> parse_decimal(std::string_view name, std::string_view text) const {
    return parse_iso_amount(text, rules_.currency).map_error([&](const Error& error) {
      return Error{error.code, fmt::format("{} {}", name, error.message)};
    });
  }

  static Result<std::string_view> get_account(const UniqueFields& fields, std::string_view iban_path,
                                              std::string_view path) {
    if (!fields.find_value(iban_path)) return fields.get_value(path);
    return make_error("address_invalid", "{} is {}, expected a wallet's address in {}", iban_path,
                      quote_field(*fields.find_value(iban_path)), path);
  }

  Status copy_uetr() {
    transfer_.ids.uetr = transfer_fields_.find_value("PmtId/UETR").value_or("");
    if (transfer_.ids.uetr.empty() || is_version_4_uuid(transfer_.ids.uetr)) return {};
    return make_error("pain_invalid", "UETR {} is no version 4 UUID in lower case", quote_field(transfer_.ids.uetr));
  }

  void finish_transfer() {
    const Result<Amount> amount = parse_transfer_amount();
    totals_.add_transfer(amount);
    group_totals_.add_transfer(amount);
    const UniqueFields& fields = transfer_fields_;
    const bool is_valid = report_errors(
        transfer_.line_number,
        {fields.copy_identifier("PmtId/EndToEndId", /*is_required=*/true, transfer_.ids.end_to_end_id),
         fields.copy_identifier("PmtId/InstrId", /*is_required=*/false, transfer_.ids.instruction_id), copy_uetr(),
         check_currency("CdtrAcct/Ccy", fields.find_value("CdtrAcct/Ccy")),
         amount.map([&](Amount value) { transfer_.amount = value; }),
         get_account(fields, "CdtrAcct/Id/IBAN", "CdtrAcct/Id/Othr/Id").map([&](std::string_view account) {
           transfer_.creditor_account = account;
         })});
    if (!is_valid) return;
    transfer_.group_id = group_.find_value("PmtInfId").value_or("");
    if (transfer_.remittance_text.empty()) transfer_.remittance_text = creditor_references_;
    on_transfer_(transfer_);
  }

  Status check_control_values(const UniqueFields& fields, const TransferTotals& totals, std::string_view scope) const {
    if (const auto text = fields.find_value("NbOfTxs");
        text && parse_csv_integer("", *text, UINT32_MAX) != totals.count)
      return make_error("control_mismatch", "NbOfTxs is {}, but {} has {} transfers", quote_field(*text), scope,
                        totals.count);
    const auto text = fields.find_value("CtrlSum");
    if (!text || totals.has_invalid_amount) return {};
    const Result<Amount> control_sum = parse_decimal("CtrlSum", *text);
    PROOFLEDGER_RETURN_IF_ERROR(control_sum);
    if (*control_sum == totals.sum) return {};
    return make_error(
        "control_mismatch", "CtrlSum is {}, but the amounts of {} add up to {}", escape_field(*text), scope,
        totals.sum > amount_max ? "over the maximum" : format_amount(totals.sum, rules_.currency.decimal_count));
  }

  Status check_method() const {
    const std::string_view method = group_.find_value("PmtMtd").value_or("");
    if (method == "TRF" || method == "TRA") return {};
    return make_error("pain_invalid", "PmtMtd is {}, expected TRF or TRA", quote_field(method));
  }

  Status check_debtor() const {
    const Result<std::string_view> account = get_account(group_, "DbtrAcct/Id/IBAN", "DbtrAcct/Id/Othr/Id");
    PROOFLEDGER_RETURN_IF_ERROR(account);
    if (parse_address(*account) == rules_.debtor) return {};
    return make_error("address_invalid", "DbtrAcct is {}, but --from is {}", quote_field(*account),
                      format_address(rules_.debtor));
  }

  /// The date is the element's text up to version 7, and a child later.
  Status add_execution_date() {
    std::string_view text;
    for (const char* path : {"ReqdExctnDt", "ReqdExctnDt/Dt", "ReqdExctnDt/DtTm"}) {
      const std::string_view value = group_.find_value(path).value_or("");
      if (!text.empty() && !value.empty()) return make_error("pain_invalid", "ReqdExctnDt has both Dt and DtTm");
      if (!value.empty()) text = value;
    }
    const std::optional<int64_t> time = parse_iso_time(text);
    if (!time)
      return make_error("pain_invalid", "ReqdExctnDt is {}, expected a date such as 2027-01-31", quote_field(text));
    if (*time > message_.execution_time)
      std::tie(message_.execution_time, message_.execution_date) = std::pair(*time, text);
    return {};
  }

  Status finish_group() {
    if (group_totals_.count == 0)
      return make_error("pain_invalid", "line {}: PmtInf has no CdtTrfTxInf", group_line_number_);
    PaymentGroup& group = message_.groups.emplace_back(PaymentGroup{.transfer_count = group_totals_.count});
    report_errors(group_line_number_,
                  {group_.copy_identifier("PmtInfId", /*is_required=*/true, group.id), check_method(), check_debtor(),
                   check_currency("DbtrAcct/Ccy", group_.find_value("DbtrAcct/Ccy")), add_execution_date(),
                   check_control_values(group_, group_totals_, "this PmtInf")});
    return {};
  }

  const CreditTransferRules& rules_;
  RowErrors& errors_;
  const std::function<void(const CreditTransfer&)>& on_transfer_;
  CreditTransferMessage message_;
  bool has_message_ = false;
  std::set<std::string> instruction_names_;
  UniqueFields header_{"MsgId", "NbOfTxs", "CtrlSum"};
  uint64_t header_line_number_ = 1;
  TransferTotals totals_;
  UniqueFields group_{"PmtInfId",         "PmtMtd",           "NbOfTxs",
                      "CtrlSum",          "ReqdExctnDt",      "ReqdExctnDt/Dt",
                      "ReqdExctnDt/DtTm", "DbtrAcct/Id/IBAN", "DbtrAcct/Id/Othr/Id",
                      "DbtrAcct/Ccy"};
  uint64_t group_line_number_ = 0;
  TransferTotals group_totals_;
  UniqueFields transfer_fields_{"PmtId/EndToEndId", "PmtId/InstrId",    "PmtId/UETR",          "Amt/InstdAmt",
                                "Amt/EqvtAmt",      "CdtrAcct/Id/IBAN", "CdtrAcct/Id/Othr/Id", "CdtrAcct/Ccy"};
  CreditTransfer transfer_;
  std::string currency_code_;
  std::string creditor_references_;
};

}  // namespace

Result<CreditTransferMessage> read_credit_transfers(const CreditTransferRules& rules, RowErrors& errors,
                                                    const std::function<void(const CreditTransfer&)>& on_transfer) {
  std::ifstream file(errors.get_path(), std::ios::binary);
  const auto read_block = [&](std::span<char> buffer) -> Result<size_t> {
    const size_t size = file.read(buffer.data(), std::ssize(buffer)).gcount();
    if (file.is_open() && !file.bad()) return size;
    return make_error("file_unreadable", "is unreadable: {}", std::generic_category().message(errno));
  };
  CreditTransferReader reader(rules, errors, on_transfer);
  return read_xml(read_block, reader)
      .and_then([&] { return std::move(reader).finish_message(); })
      .map_error([&](const Error& error) {
        return Error{error.code, fmt::format("{} {}", errors.get_path().string(), error.message)};
      });
}

}  // namespace proofledger

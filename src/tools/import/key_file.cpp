#include "import/key_file.hpp"

#include "base/hex.hpp"
#include "payout/payout_file.hpp"
#include "wallet/reference.hpp"

namespace proofledger {
namespace {

/// Leaves `value` unset for an empty field.
template <typename Value, typename Parser>
Status parse_optional_field(std::string_view field, std::optional<Value>& value, const Parser& parse) {
  if (field.empty()) return {};
  return parse(field).map([&](auto parsed) { value = static_cast<Value>(std::move(parsed)); });
}

Result<Bytes> parse_hex_field(std::string_view column_name, std::string_view field) {
  return parse_hex(field).map_error([&](const Error& error) {
    return Error{error.code, fmt::format("{} {}: {}", column_name, quote_field(field), error.message)};
  });
}

Result<KeyRow> parse_row(const CsvRow& csv_row) {
  const std::span<const std::string_view> fields = csv_row.fields;
  if (fields[0].empty() == fields[1].empty()) return make_error("csv_invalid", "expected either key or key_hex");
  const Result<Bytes> key_bytes = parse_hex_field("key_hex", fields[1]);
  PROOFLEDGER_RETURN_IF_ERROR(key_bytes);
  KeyRow row{.key = std::string(fields[0]), .line_number = csv_row.line_number};
  row.key.append(key_bytes->begin(), key_bytes->end());
  const auto parse_nonce = [](std::string_view field) {
    // Results files have this apostrophe, which keeps a spreadsheet from rounding the nonce.
    return parse_csv_integer("nonce", field.substr(field.starts_with('\'') ? 1 : 0), nonce_max);
  };
  const auto parse_tag = [](std::string_view field) { return parse_csv_integer("key_tag", field, UINT16_MAX); };
  for (const Status& status :
       {parse_optional_field(fields[2], row.nonce, parse_nonce),
        parse_optional_field(fields[3], row.sender, std::bind_front(parse_account_field, "sender")),
        parse_optional_field(fields[4], row.reference, encode_reference),
        parse_optional_field(fields[5], row.operation, std::bind_front(parse_hex_field, "operation")),
        parse_optional_field(fields[6], row.key_tag, parse_tag)}) {
    PROOFLEDGER_RETURN_IF_ERROR(status);
  }
  if ((row.operation && !row.nonce) || (row.key_tag && !row.operation))
    return make_error("csv_invalid", "key_tag needs an operation, and operation needs a nonce");
  return row;
}

Bytes encode_stored_operation(const Operation& operation) {
  Writer writer;
  write_operation(writer, replace_cosignatures(operation, {}), TransactionFormat::version_1);
  return std::move(writer).take_bytes();
}

/// The transactions that may be one key's.
struct Candidates {
  std::vector<OriginalTransaction> applied;
  std::vector<OriginalTransaction> failures;

  void add_entry(const HistoryEntry& entry) {
    if (!entry.is_applied()) failures.push_back(entry.name);
    if (entry.is_applied() && std::ranges::find(applied, entry.name) == applied.end()) applied.push_back(entry.name);
  }
};

class KeyMatcher {
 public:
  KeyMatcher(const WalletHistory& history, bool accepts_untagged)
      : history_(history), accepts_untagged_(accepts_untagged) {
    for (const auto& [name, entry] : history.entries) {
      if (const auto reference = find_reference(entry.operation)) entries_by_reference_.emplace(*reference, &entry);
    }
  }

  Status match_key(const PaymentId& id, std::span<const KeyRow> rows, KeyMatches& matches) const {
    Candidates candidates;
    for (const KeyRow& row : rows) {
      if (row.nonce) PROOFLEDGER_RETURN_IF_ERROR(add_named_entry(row, candidates));
    }
    if (candidates.applied.empty()) {
      for (const KeyRow& row : rows) add_referenced_entries(row, candidates);
    }
    const std::string& key = rows.front().key;
    const std::vector<OriginalTransaction>& applied = candidates.applied;
    if (applied.size() > 1) {
      return make_error("import_ambiguous", "key {:?} matches {} payments, first {} and {}; give it the nonce of one",
                        key, applied.size(), describe_original(applied[0]), describe_original(applied[1]));
    }
    for (const OriginalTransaction& failure : candidates.failures) matches.add_failure(failure);
    // An import names an original by its nonce. Without one, only a cancellation keeps the key from paying.
    if (!applied.empty() && applied.front().nonce == no_nonce) return matches.add_match({id, std::nullopt}, key);
    if (!applied.empty()) return matches.add_match({id, applied.front()}, key);
    return !candidates.failures.empty() ? matches.add_match({id, std::nullopt}, key) : Status();
  }

 private:
  Status add_named_entry(const KeyRow& row, Candidates& candidates) const {
    const OriginalTransaction name{row.sender.value_or(history_.account_id), row.nonce.value()};
    const HistoryEntry* entry = history_.find_entry(name);
    if (entry == nullptr) {
      if (name.sender == history_.account_id) return {};
      return make_error("import_ambiguous", "key {:?} has {}, which is no applied transaction that wallet {} cosigned",
                        row.key, describe_original(name), history_.account_id);
    }
    if (row.operation && (encode_stored_operation(entry->operation) != *row.operation ||
                          row.key_tag.value_or(entry->get_key_tag()) != entry->get_key_tag())) {
      return {};
    }
    const bool is_untagged =
        row.operation && !row.key_tag && find_reference(entry->operation) != derive_key_reference(row.key);
    if (is_untagged && !accepts_untagged_) {
      return make_error("import_ambiguous",
                        "key {:?} reserved {}, whose transaction has its operation, but version 0.1.0 signed nothing "
                        "that identifies the key. If another program or store sent that transaction, remove the row; "
                        "if none sent an equal operation from this wallet, give --accept-untagged",
                        row.key, describe_original(name));
    }
    if (row.reference && find_reference(entry->operation) != row.reference) {
      return make_error("import_ambiguous", "key {:?} has the reference {:?}, but {} has another", row.key,
                        format_reference(*row.reference), describe_original(name));
    }
    candidates.add_entry(*entry);
    return {};
  }

  void add_referenced_entries(const KeyRow& row, Candidates& candidates) const {
    // Another sender derives the same reference from its own key with this text.
    for (const auto& [reference, entry] : list_entries(derive_key_reference(row.key))) {
      if (entry->name.sender == history_.account_id) candidates.add_entry(*entry);
    }
    if (!row.reference || row.nonce) return;
    for (const auto& [reference, entry] : list_entries(*row.reference)) {
      // A failed deal was repeated with its reference, so its key stays unused.
      const bool is_deal =
          !get_cosignatures(entry->operation).empty() || find_kind<Redeem>(entry->operation) != nullptr;
      if (row.sender.value_or(entry->name.sender) == entry->name.sender && (entry->is_applied() || !is_deal))
        candidates.add_entry(*entry);
    }
  }

  using ReferenceIndex = std::multimap<ClientReference, const HistoryEntry*>;

  std::ranges::subrange<ReferenceIndex::const_iterator> list_entries(const ClientReference& reference) const {
    const auto [first, end] = entries_by_reference_.equal_range(reference);
    return {first, end};
  }

  const WalletHistory& history_;
  bool accepts_untagged_;
  ReferenceIndex entries_by_reference_;
};

}  // namespace

Result<KeyList> read_key_files(const std::vector<std::filesystem::path>& files, const Hash& chain_id,
                               AccountId account_id) {
  const CsvFormat format{.required = {"key"},
                         .optional = {"key_hex", "nonce", "sender", "reference", "operation", "key_tag"}};
  KeyList keys{.files = files};
  for (size_t file_index = 0; file_index < files.size(); ++file_index) {
    PROOFLEDGER_RETURN_IF_ERROR(read_csv_file(files[file_index], format, [&](const CsvRow& csv_row) {
      return parse_row(csv_row).and_then([&](KeyRow row) {
        row.file_index = file_index;
        return derive_payment_id(chain_id, account_id, row.key).map([&](const PaymentId& id) {
          keys.rows_by_id[id].push_back(std::move(row));
        });
      });
    }));
  }
  return keys;
}

Status match_keys(const KeyList& keys, const WalletHistory& history, KeyMatches& matches) {
  const KeyMatcher matcher(history, keys.accepts_untagged);
  std::vector<RowErrors> errors(keys.files.begin(), keys.files.end());
  for (const auto& [id, rows] : keys.rows_by_id) {
    if (const Status status = matcher.match_key(id, rows, matches); !status)
      errors[rows.front().file_index].add_error(rows.front().line_number, status.error());
  }
  for (RowErrors& file_errors : errors) PROOFLEDGER_RETURN_IF_ERROR(file_errors.get_status());
  return {};
}

}  // namespace proofledger

#include "api/json.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <bit>
#include <boost/json/serialize.hpp>

#include "api/batch_json.hpp"
#include "api/registry_json.hpp"
#include "ledger/address.hpp"
#include "ledger/transaction_format.hpp"

namespace proofledger {

namespace json = boost::json;

BOOST_DESCRIBE_STRUCT(PaymentAttempt, (), (id, attempt))
BOOST_DESCRIBE_STRUCT(Transfer, (), (recipient, amount, reference, currency))
BOOST_DESCRIBE_STRUCT(RotateKey, (), (new_key))
BOOST_DESCRIBE_STRUCT(CancelNonces, (), (last_nonce))
BOOST_DESCRIBE_STRUCT(ChangeMembership, (), (change))
BOOST_DESCRIBE_STRUCT(SaltAccounts, (), (first_account, last_account))
BOOST_DESCRIBE_STRUCT(Cosignature, (), (account_id, public_key, signature, payment))
BOOST_DESCRIBE_STRUCT(Leg, (), (sender, recipient, amount, currency))
BOOST_DESCRIBE_STRUCT(AtomicTransfer, (), (legs, reference, cosignatures))
BOOST_DESCRIBE_STRUCT(Issue, (), (recipient, amount, reference, cosignatures, currency))
BOOST_DESCRIBE_STRUCT(Redeem, (), (account_id, amount, reference, cosignatures, currency))
BOOST_DESCRIBE_STRUCT(SetFrozen, (), (account_id, is_frozen, reference))
BOOST_DESCRIBE_STRUCT(AbortAttempt, (), ())
BOOST_DESCRIBE_STRUCT(CancelId, (), ())
BOOST_DESCRIBE_STRUCT(BeginImport, (), ())
BOOST_DESCRIBE_STRUCT(OriginalTransaction, (), (sender, nonce))
BOOST_DESCRIBE_STRUCT(ImportedId, (), (id, original))
BOOST_DESCRIBE_STRUCT(ImportIds, (), (ids))
BOOST_DESCRIBE_STRUCT(EnableIds, (), ())
BOOST_DESCRIBE_STRUCT(EnableEntryCount, (), ())
BOOST_DESCRIBE_STRUCT(Reserve, (), (recipient, resolver, amount, valid_for_ms, reference, currency))
BOOST_DESCRIBE_STRUCT(Reservation, (), (id, payer, recipient, resolver, amount, reference, currency))
BOOST_DESCRIBE_STRUCT(CaptureReservation, (), (reservation, amount, legs, cosignatures))
BOOST_DESCRIBE_STRUCT(VoidReservation, (), (reservation))
BOOST_DESCRIBE_STRUCT(ExpireReservation, (), (reservation))
BOOST_DESCRIBE_STRUCT(RecoveryPolicy, (), (recovery_account, delay_ms, delay_block_count))
BOOST_DESCRIBE_STRUCT(RecoveryRequest, (), (new_key, generation, due_time_ms, due_height))
BOOST_DESCRIBE_STRUCT(RecoveryState, (), (policy, request))
BOOST_DESCRIBE_STRUCT(SignerPolicy, (), (keys, threshold, hot_key_limit, hot_key_period_ms))
BOOST_DESCRIBE_STRUCT(SignerState, (), (policy, period_start_ms, spent_amount))
BOOST_DESCRIBE_STRUCT(AccountControls, (), (signers, recovery))
BOOST_DESCRIBE_STRUCT(SetRecovery, (), (policy))
BOOST_DESCRIBE_STRUCT(RequestRecovery, (), (account_id, new_key))
BOOST_DESCRIBE_STRUCT(CancelRecovery, (), (account_id))
BOOST_DESCRIBE_STRUCT(CompleteRecovery, (), (account_id, new_key))
BOOST_DESCRIBE_STRUCT(SetSigners, (), (policy, new_key))
BOOST_DESCRIBE_STRUCT(OpenRecoverableAccount, (), (owner_key, currency, policy))
BOOST_DESCRIBE_STRUCT(Approval, (), (account_id, expiry_time_ms, public_key, signature))

// Format 1 lacks these fields.
template <>
inline constexpr size_t first_omitted_json_field<Transfer> = 3;
template <>
inline constexpr size_t first_omitted_json_field<Leg> = 3;
template <>
inline constexpr size_t first_omitted_json_field<Issue> = 3;
template <>
inline constexpr size_t first_omitted_json_field<Redeem> = 4;

BOOST_DESCRIBE_STRUCT(BlockHeader, (),
                      (epoch, height, timestamp_ms, transaction_count, outcome_count, parent_hash, ordering_id,
                       state_root, outcome_root, next_membership_hash))
BOOST_DESCRIBE_STRUCT(BlockReference, (), (height, header_hash, ordering_id))
BOOST_DESCRIBE_STRUCT(Rank, (), (view, round))
BOOST_DESCRIBE_STRUCT(Vote, (), (epoch, rank, tip, justify_rank, justify_tip, challenge_root))
BOOST_DESCRIBE_STRUCT(SignerSet, (), (bits))
BOOST_DESCRIBE_STRUCT(AggregateSignature, (), (signers, signature))
BOOST_DESCRIBE_STRUCT(QuorumCertificate, (), (vote, aggregate))
BOOST_DESCRIBE_STRUCT(FinalityProof, (), (headers, certificate))
BOOST_DESCRIBE_STRUCT(Handover, (), (delta, finality))

BOOST_DESCRIBE_STRUCT(OutcomeRecord, (), (transaction_hash, sender, first_nonce, last_nonce, outcome, opened_account))
BOOST_DESCRIBE_STRUCT(OutcomeProof, (), (indexes, records, siblings, finality))
BOOST_DESCRIBE_STRUCT(Receipt, (), (transaction, proof))

BOOST_DESCRIBE_STRUCT(NonceRange, (), (first, last))
BOOST_DESCRIBE_STRUCT(AccountProof, (), (account_id, account, account_count, siblings, registry_hash))
BOOST_DESCRIBE_STRUCT(AccountSection, (), (type, hash))
BOOST_DESCRIBE_STRUCT(IdStatus, (), (id, attempt, state))
BOOST_DESCRIBE_STRUCT(IdProof, (),
                      (account_id, statuses, base_hash, sections, account, id_trie, account_count, siblings,
                       registry_hash))
BOOST_DESCRIBE_STRUCT(RegistryProof, (), (registry, account_count, tree_root))
BOOST_DESCRIBE_STRUCT(RegistryAnswer, (), (proof, finality))
BOOST_DESCRIBE_STRUCT(SignedHead, (), (holder_index, height, change_height, signature))
BOOST_DESCRIBE_STRUCT(ReadCertificate, (), (challenge_count, challenge_index, siblings, heads))
BOOST_DESCRIBE_STRUCT(HeadAnswer, (), (registry, certificate, ancestors))
BOOST_DESCRIBE_STRUCT(AccountProofAnswer, (), (proof, finality))

template <>
struct JsonCodec<AccountMode> : NamedEnumCodec<AccountMode, get_account_mode_name> {};
template <>
struct JsonCodec<AttemptState> : NamedEnumCodec<AttemptState, get_attempt_state_name> {};

/// What a proof shows of a ReservationSet.
struct ReservationSummary {
  uint32_t count = 0;
  Amount amount = 0;
  Hash root;
};
BOOST_DESCRIBE_STRUCT(ReservationSummary, (), (count, amount, root))

template <>
struct JsonCodec<ReservationSet> {
  static json::value write(const ReservationSet& set) {
    return write_json(ReservationSummary{set.get_count(), set.get_amount(), set.get_root()});
  }

  static Status read(const json::value& value, const std::string& path, ReservationSet& set) {
    const auto summary = read_json<ReservationSummary>(value, path);
    PROOFLEDGER_RETURN_IF_ERROR(summary);
    if (summary->count == 0 || summary->count > open_reservation_count_max) {
      return make_json_error(path + ".count", summary->count, fmt::format("1 to {}", open_reservation_count_max));
    }
    set = {summary->count, summary->amount, summary->root};
    return {};
  }
};

/// An Account whose unset fields are absent, as in the proofs of version 1.
struct AccountJson {
  PublicKey key;
  Amount balance = 0;
  CurrencyCode currency{};
  bool is_registrar = false;
  Nonce next_nonce = 0;
  std::vector<NonceRange> used_nonces;
  std::optional<uint64_t> salt;
  std::optional<std::vector<NonceRange>> omitted_nonces;
  std::optional<Bytes> nonce_tree;
  std::optional<bool> is_frozen;
  std::optional<AccountMode> mode;
  std::optional<AccountSections> sections;
  std::optional<uint64_t> entry_count;
  std::optional<ReservationSet> reservations;
  std::optional<AccountControls> controls;
};
BOOST_DESCRIBE_STRUCT(AccountJson, (),
                      (key, balance, currency, is_registrar, next_nonce, used_nonces, salt, omitted_nonces, nonce_tree,
                       is_frozen, mode, sections, entry_count, reservations, controls))

template <>
struct JsonCodec<Account> {
  template <typename Value>
  static std::optional<Value> omit_if_unset(const Value& value) {
    return value == Value() ? std::nullopt : std::optional(value);
  }

  static json::value write(const Account& account) {
    return write_json(AccountJson{
        account.key, account.balance, account.currency, account.is_registrar, account.next_nonce, account.used_nonces,
        omit_if_unset(account.salt), omit_if_unset(account.omitted_nonces), omit_if_unset(account.nonce_tree),
        omit_if_unset(account.is_frozen), omit_if_unset(account.mode), omit_if_unset(account.sections),
        omit_if_unset(account.entry_count), omit_if_unset(account.reservations),
        account.controls ? std::optional(*account.controls) : std::nullopt});
  }

  static Status read(const json::value& value, const std::string& path, Account& account) {
    return read_json<AccountJson>(value, path).map([&](const AccountJson& fields) {
      account = {fields.key,
                 fields.balance,
                 fields.currency,
                 fields.is_registrar,
                 fields.next_nonce,
                 fields.used_nonces,
                 fields.salt.value_or(0),
                 fields.omitted_nonces.value_or(std::vector<NonceRange>()),
                 fields.nonce_tree.value_or(Bytes()),
                 fields.is_frozen.value_or(false),
                 fields.mode.value_or(AccountMode::legacy),
                 fields.sections.value_or(AccountSections()),
                 fields.entry_count.value_or(0),
                 fields.reservations.value_or(ReservationSet()),
                 fields.controls ? OptionalControls(*fields.controls) : OptionalControls()};
    });
  }
};

/// A failed opening can have any bytes as its currency, and JSON must be UTF-8.
struct RequestedCurrency {
  CurrencyCode code{};
};

template <>
struct JsonCodec<RequestedCurrency> {
  using CodeBytes = FixedBytes<sizeof(CurrencyCode), RequestedCurrency>;

  static json::value write(const RequestedCurrency& currency) {
    const CodeBytes code{std::bit_cast<decltype(CodeBytes::bytes)>(currency.code)};
    const bool is_ascii = std::ranges::all_of(code.bytes, [](uint8_t byte) { return byte < 0x80; });
    return is_ascii ? write_json(currency.code) : write_json(code);
  }

  static Status read(const json::value& value, const std::string& path, RequestedCurrency& currency) {
    if (!value.is_string() || value.get_string().size() != 2 * sizeof(CurrencyCode)) {
      return JsonCodec<CurrencyCode>::read(value, path, currency.code);
    }
    return read_json<CodeBytes>(value, path).map([&](const CodeBytes& code) {
      currency.code = std::bit_cast<CurrencyCode>(code.bytes);
    });
  }
};

struct OpenAccountJson {
  PublicKey owner_key;
  RequestedCurrency currency;
};
BOOST_DESCRIBE_STRUCT(OpenAccountJson, (), (owner_key, currency))

template <>
struct JsonCodec<OpenAccount> {
  static json::value write(const OpenAccount& opening) {
    return write_json(OpenAccountJson{opening.owner_key, {opening.currency}});
  }

  static Status read(const json::value& value, const std::string& path, OpenAccount& opening) {
    return read_json<OpenAccountJson>(value, path).map([&](const OpenAccountJson& fields) {
      opening = {fields.owner_key, fields.currency.code};
    });
  }
};

template <>
struct JsonCodec<Outcome> : NamedEnumCodec<Outcome, get_outcome_name> {};

template <typename Value>
struct JsonCodec<Boxed<Value>> {
  static json::value write(const Boxed<Value>& boxed) { return write_json(*boxed); }

  static Status read(const json::value& value, const std::string& path, Boxed<Value>& boxed) {
    PROOFLEDGER_RETURN_IF_ERROR(read_json<Value>(value, path).map([&](Value parsed) { boxed = std::move(parsed); }));
    if (const Status status = check_size_limits(*boxed); !status) {
      return make_error("json_invalid", "{}.{}", path, status.error().message);
    }
    return {};
  }
};

template <>
struct JsonCodec<std::shared_ptr<const MembershipChange>> {
  static json::value write(const std::shared_ptr<const MembershipChange>& change) { return write_json(*change); }

  static Status read(const json::value& value, const std::string& path,
                     std::shared_ptr<const MembershipChange>& change) {
    auto parsed = read_json<MembershipChange>(value, path);
    PROOFLEDGER_RETURN_IF_ERROR(parsed);
    if (const size_t size = encode(*parsed).size(); size > membership_change_size_max) {
      return make_error("json_invalid", "{} encodes to {} bytes, expected at most {}", path, size,
                        membership_change_size_max);
    }
    change = std::make_shared<const MembershipChange>(std::move(*parsed));
    return {};
  }
};

/// The fields of the alternative, and its name in the field "kind".
template <>
struct JsonCodec<Operation> {
  static constexpr auto kinds = operation_kind_names;

  static json::value write(const Operation& operation) {
    json::value value = std::visit([](const auto& alternative) { return write_json(alternative); }, operation);
    value.get_object()["kind"] = kinds.at(operation.index());
    return value;
  }

  static Status read(const json::value& value, const std::string& path, Operation& operation) {
    if (!value.is_object()) return make_json_error(path, value, "an object");
    json::value fields = value;
    const json::value kind = fields.get_object()["kind"];
    fields.get_object().erase("kind");
    const auto* name = kind.is_string() ? std::ranges::find(kinds, std::string_view(kind.get_string())) : kinds.end();
    if (name == kinds.end()) {
      return make_json_error(path + ".kind", kind, fmt::format("one of {}", fmt::join(kinds, ", ")));
    }
    return boost::mp11::mp_with_index<kinds.size()>(name - kinds.begin(), [&](auto index) {
      return JsonCodec<std::variant_alternative_t<index, Operation>>::read(fields, path, operation.emplace<index>());
    });
  }
};

/// Format 1 has a nonce and no other optional field. Format 2 has `format`, and either a nonce or a payment.
struct TransactionJson {
  std::optional<uint8_t> format;
  AccountId sender = 0;
  std::optional<uint64_t> generation;
  std::optional<Nonce> nonce;
  std::optional<PaymentAttempt> payment;
  Height expiry_height = 0;
  std::optional<uint64_t> expiry_time_ms;
  Operation operation;
  PublicKey public_key;
  Signature signature;
  std::optional<std::vector<Approval>> approvals;
};
BOOST_DESCRIBE_STRUCT(TransactionJson, (),
                      (format, sender, generation, nonce, payment, expiry_height, expiry_time_ms, operation, public_key,
                       signature, approvals))

template <>
struct JsonCodec<Transaction> {
  static json::value write(const Transaction& transaction) {
    TransactionJson fields{.sender = transaction.sender,
                           .payment = transaction.payment,
                           .expiry_height = transaction.expiry_height,
                           .operation = transaction.operation,
                           .public_key = transaction.public_key,
                           .signature = transaction.signature};
    if (!transaction.payment) fields.nonce = transaction.nonce;
    if (transaction.format == TransactionFormat::version_2) {
      fields.format = 2;
      fields.generation = transaction.generation;
      fields.expiry_time_ms = transaction.expiry_time_ms;
      if (transaction.approvals) fields.approvals = *transaction.approvals;
    }
    return write_json(fields);
  }

  static Status read(const json::value& value, const std::string& path, Transaction& transaction) {
    auto fields = read_json<TransactionJson>(value, path);
    PROOFLEDGER_RETURN_IF_ERROR(fields);
    PROOFLEDGER_RETURN_IF_ERROR(check_optional_fields(*fields, path));
    transaction = {.sender = fields->sender,
                   .nonce = fields->nonce.value_or(no_nonce),
                   .expiry_height = fields->expiry_height,
                   .operation = std::move(fields->operation),
                   .public_key = fields->public_key,
                   .signature = fields->signature,
                   .format = fields->format ? TransactionFormat::version_2 : TransactionFormat::version_1,
                   .payment = fields->payment,
                   .generation = fields->generation.value_or(0),
                   .expiry_time_ms = fields->expiry_time_ms.value_or(0)};
    if (fields->approvals) set_approvals(transaction, std::move(*fields->approvals));
    if (const Status status = check_operation_format(transaction.operation, transaction.format); !status) {
      return make_error("json_invalid", "{}.operation: {}", path, status.error().message);
    }
    return {};
  }

 private:
  static Status check_optional_fields(const TransactionJson& fields, const std::string& path) {
    if (fields.approvals && (!fields.format || fields.approvals->size() > approval_count_max)) {
      return make_error("json_invalid", "{}.approvals needs format 2, and has at most {} entries", path,
                        approval_count_max);
    }
    if (!fields.format) {
      if (fields.generation || fields.payment || fields.expiry_time_ms) {
        return make_error("json_invalid", "{}.format must be 2 for a generation, payment or expiry_time_ms", path);
      }
      return fields.nonce ? Status() : make_error("json_invalid", "{}.nonce is missing", path);
    }
    if (fields.format != 2) return make_json_error(path + ".format", *fields.format, "2");
    if (!fields.generation) return make_error("json_invalid", "{}.generation is missing", path);
    if (fields.nonce.has_value() != fields.payment.has_value()) return {};
    return make_error("json_invalid", "{} must have exactly one of nonce and payment", path);
  }
};

constexpr uint32_t receipt_format_version = 1;

json::value to_json(const Transaction& transaction) {
  return write_json(transaction);
}

json::value to_json(const Receipt& receipt) {
  return write_json(receipt);
}

json::value to_json(const Account& account) {
  return write_json(account);
}

json::value to_json(const AccountProofAnswer& answer) {
  return write_json(answer);
}

json::value to_json(const IdProof& proof) {
  return write_json(proof);
}

json::value to_json(const RegistryAnswer& answer) {
  return write_json(answer);
}

json::value to_json(const HeadAnswer& answer) {
  return write_json(answer);
}

json::value to_json(const std::vector<Handover>& handovers) {
  return write_json(handovers);
}

/// An id as a number, or an address as a string.
struct AccountName {
  AccountId id = 0;
};

template <>
struct JsonCodec<AccountName> {
  static Status read(const json::value& value, const std::string& path, AccountName& name) {
    if (!value.is_string()) return JsonCodec<AccountId>::read(value, path, name.id);
    const Result<AccountId> account_id = parse_address(value.get_string());
    if (!account_id) return make_json_error(path, value, "an account id, or an address with a correct checksum");
    name.id = *account_id;
    return {};
  }
};

struct PaymentRequestRow {
  AccountName account_id;
  std::optional<std::string> key;
  std::optional<PaymentId> id;
  std::optional<Operation> operation;
};
BOOST_DESCRIBE_STRUCT(PaymentRequestRow, (), (account_id, key, id, operation))
BOOST_DESCRIBE_STRUCT(ConflictReport, (), (finality))

struct StatusRequestRow {
  AccountName sender;
  Nonce nonce = 0;
  std::optional<Height> expiry_height;
  std::optional<Operation> operation;
};
BOOST_DESCRIBE_STRUCT(StatusRequestRow, (), (sender, nonce, expiry_height, operation))

namespace {

/// Parses an object whose only field, `name`, is a list of rows.
template <typename Row>
Result<std::vector<Row>> parse_rows(std::string_view text, const std::string& name) {
  // Bounds the size of the document tree before it is built. A transfer has 11 such characters, and the legs of an
  // atomic transfer have at most one in 10 bytes.
  const auto starts_value = [](char character) { return character == ',' || character == '[' || character == '{'; };
  const size_t value_count_max = std::max(16 * bulk_row_count_max, text.size() / 10);
  const auto too_large = make_error("batch_too_large", "{} has more than {} rows or {} JSON values", name,
                                    bulk_row_count_max, value_count_max);
  if (std::cmp_greater(std::ranges::count_if(text, starts_value), value_count_max)) return too_large;
  const auto document = parse_json(text);
  PROOFLEDGER_RETURN_IF_ERROR(document);
  const json::object* object = document->if_object();
  const json::value* rows = object != nullptr && object->size() == 1 ? object->if_contains(name) : nullptr;
  if (rows == nullptr) return make_error("json_invalid", "the body must be an object with the one field {}", name);
  if (rows->is_array() && rows->get_array().size() > bulk_row_count_max) return too_large;
  return read_json<std::vector<Row>>(*rows, name);
}

}  // namespace

json::value to_json(const Operation& operation) {
  return write_json(operation);
}

json::value to_json(const OutcomeProof& proof) {
  return write_json(proof);
}

json::value to_json(const FinalityProof& finality) {
  return write_json(finality);
}

Result<Transaction> read_transaction_json(const json::value& json) {
  return read_json<Transaction>(json, "transaction");
}

Result<OutcomeProof> read_outcome_proof_json(const json::value& json) {
  return read_json<OutcomeProof>(json, "proof");
}

std::string format_batch_json(std::span<const Transaction> transactions) {
  json::object body;
  json::array& rows = body["transactions"].emplace_array();
  for (const Transaction& transaction : transactions) rows.push_back(write_json(transaction));
  return json::serialize(body);
}

Result<std::vector<Transaction>> parse_batch_json(std::string_view text) {
  return parse_rows<Transaction>(text, "transactions");
}

Result<std::vector<StatusRequest>> parse_status_requests_json(std::string_view text) {
  const auto rows = parse_rows<StatusRequestRow>(text, "transactions");
  PROOFLEDGER_RETURN_IF_ERROR(rows);
  std::vector<StatusRequest> requests;
  requests.reserve(rows->size());
  for (const StatusRequestRow& row : *rows)
    requests.push_back({{row.sender.id, row.nonce}, row.expiry_height, row.operation});
  return requests;
}

Result<std::vector<PaymentRequest>> parse_payment_requests_json(const Hash& chain_id, std::string_view text) {
  auto rows = parse_rows<PaymentRequestRow>(text, "payments");
  PROOFLEDGER_RETURN_IF_ERROR(rows);
  std::vector<PaymentRequest> requests;
  requests.reserve(rows->size());
  for (PaymentRequestRow& row : *rows) {
    if (row.key.has_value() == row.id.has_value()) {
      return make_error("json_invalid", "payments[{}] must have exactly one of key and id", requests.size());
    }
    const Result<PaymentId> id = row.key ? derive_payment_id(chain_id, row.account_id.id, *row.key) : row.id.value();
    if (!id) return make_error("json_invalid", "payments[{}].key: {}", requests.size(), id.error().message);
    requests.push_back({row.account_id.id, *id, std::move(row.operation), std::move(row.key)});
  }
  return requests;
}

Result<ConflictReport> parse_conflict_report_json(std::string_view text) {
  return parse_json(text).and_then([](const json::value& body) { return read_json<ConflictReport>(body, "body"); });
}

Result<Transaction> parse_transaction_json(std::string_view text) {
  return parse_json(text).and_then(read_transaction_json);
}

Result<Receipt> read_receipt_json(const json::value& json) {
  return read_json<Receipt>(json, "receipt");
}

Result<AccountProofAnswer> read_account_proof_json(const json::value& json) {
  return read_json<AccountProofAnswer>(json, "account_proof");
}

Result<AccountProof> read_state_proof_json(const json::value& json) {
  return read_json<AccountProof>(json, "proof");
}

Result<FinalityProof> read_finality_json(const json::value& json) {
  return read_json<FinalityProof>(json, "finality");
}

Result<IdProof> read_id_proof_json(const json::value& json) {
  return read_json<IdProof>(json, "id_proof");
}

std::string format_receipt_file(const Receipt& receipt, const std::vector<Handover>& handovers) {
  json::value value = to_json(receipt);
  if (!handovers.empty()) value.get_object()["handovers"] = to_json(handovers);
  return format_versioned_json(receipt_format_version, value);
}

Result<ReceiptFile> parse_receipt_file(std::string_view text) {
  auto value = parse_versioned_json(receipt_format_version, text);
  PROOFLEDGER_RETURN_IF_ERROR(value);
  ReceiptFile file;
  if (const json::value* handovers = value->get_object().if_contains("handovers")) {
    PROOFLEDGER_RETURN_IF_ERROR(
        JsonCodec<std::vector<Handover>>::read(*handovers, "receipt.handovers", file.handovers));
    value->get_object().erase("handovers");
  }
  PROOFLEDGER_RETURN_IF_ERROR(JsonCodec<Receipt>::read(*value, "receipt", file.receipt));
  return file;
}

}  // namespace proofledger

#include "ledger/transaction_format.hpp"

#include "ledger/effects.hpp"

namespace proofledger {
namespace {

constexpr size_t format_1_kind_count = 11;
constexpr uint8_t approval_extension_type = 0;
constexpr uint8_t signer_key_count = 1;

/// Calls `visit` with each field that `value`, an operation's kind or a list's element, has in format 1.
template <typename Value, typename Visitor>
void visit_format_1_fields(Value& value, const Visitor& visit) {
  using Plain = std::remove_const_t<Value>;
  const auto visit_all = [&](auto&... fields) { (visit(fields), ...); };
  if constexpr (OneOf<Plain, Transfer, Issue>) {
    visit_all(value.recipient, value.amount, value.reference);
  } else if constexpr (std::same_as<Plain, Leg>) {
    visit_all(value.sender, value.recipient, value.amount);
  } else if constexpr (std::same_as<Plain, Cosignature>) {
    visit_all(value.account_id, value.public_key, value.signature);
  } else if constexpr (std::same_as<Plain, AtomicTransfer>) {
    visit_all(value.legs, value.reference, value.cosignatures);
  } else if constexpr (std::same_as<Plain, Redeem>) {
    visit_all(value.account_id, value.amount, value.reference, value.cosignatures);
  } else {
    visit(value);
  }
}

template <typename Value>
void write_format_1_value(Writer& writer, const Value& value) {
  visit_format_1_fields(value, [&]<typename Field>(const Field& field) {
    if constexpr (OneOf<Field, std::vector<Leg>, std::vector<Cosignature>>) {
      writer.write(static_cast<uint32_t>(field.size()));
      for (const auto& element : field) write_format_1_value(writer, element);
    } else {
      writer.write(field);
    }
  });
}

template <typename Value>
Value read_format_1_value(Reader& reader) {
  Value value{};
  visit_format_1_fields(value, [&]<typename Field>(Field& field) {
    if constexpr (OneOf<Field, std::vector<Leg>, std::vector<Cosignature>>) {
      const auto count = reader.read<uint32_t>();
      if (count > (std::same_as<Value, Redeem> ? 1 : leg_count_max)) {
        return reader.fail("value exceeds its size limits");
      }
      while (field.size() < count) field.push_back(read_format_1_value<typename Field::value_type>(reader));
    } else {
      reader.read(field);
    }
  });
  return value;
}

// With all kinds in this file, GCC exceeds its inlining budget, and calls memcpy() for each field of a transfer.
[[gnu::flatten]] void write_transfer(Writer& writer, const Transfer& transfer, TransactionFormat format) {
  format == TransactionFormat::version_2 ? writer.write(transfer) : write_format_1_value(writer, transfer);
}

void read_count(Reader& reader, uint8_t expected, const char* reason) {
  if (reader.read<uint8_t>() != expected) reader.fail(reason);
}

void read_signer_key(Reader& reader, PublicKey& public_key) {
  read_count(reader, signer_key_count, "an authorization must have exactly one key");
  reader.read(public_key);
}

Status check_format_1_operation(const Operation& operation) {
  const std::string_view kind = operation_kind_names.at(operation.index());
  if (operation.index() >= format_1_kind_count) return make_error("format_invalid", "{} requires format 2", kind);
  const std::span<const Cosignature> cosignatures = get_cosignatures(operation);
  const size_t cosignature_count_max = find_kind<Issue>(operation) != nullptr    ? 0
                                       : find_kind<Redeem>(operation) != nullptr ? 1
                                                                                 : leg_count_max;
  if (cosignatures.size() > cosignature_count_max) {
    return make_error("format_invalid", "{} has {} cosignatures, and format 1 allows {}", kind, cosignatures.size(),
                      cosignature_count_max);
  }
  if (std::ranges::any_of(cosignatures, [](const Cosignature& entry) { return entry.payment.has_value(); })) {
    return make_error("format_invalid", "the payment of a cosignature requires format 2");
  }
  return {};
}

}  // namespace

Status check_operation_format(const Operation& operation, TransactionFormat format) {
  const bool needs_currency = format == TransactionFormat::version_2;
  bool has_expected_currencies = true;
  visit_postings(0, operation, [&](const Posting& posting) {
    has_expected_currencies &= (posting.currency != CurrencyCode()) == needs_currency;
  });
  if (!has_expected_currencies) {
    return make_error("format_invalid", "{}",
                      needs_currency ? "format 2 requires a currency for each amount" : "currency requires format 2");
  }
  return needs_currency ? Status() : check_format_1_operation(operation);
}

void write_operation(Writer& writer, const Operation& operation, TransactionFormat format) {
  writer.write(static_cast<uint8_t>(operation.index()));
  if (const auto* transfer = std::get_if<Transfer>(&operation)) [[likely]]
    return write_transfer(writer, *transfer, format);
  write_operation_fields(writer, operation, format);
}

void write_operation_fields(Writer& writer, const Operation& operation, TransactionFormat format) {
  if (format == TransactionFormat::version_2) {
    return std::visit([&](const auto& kind) { writer.write(kind); }, operation);
  }
  std::visit([&](const auto& kind) { write_format_1_value(writer, unbox_value(kind)); }, operation);
}

Operation read_operation(Reader& reader, TransactionFormat format) {
  if (format == TransactionFormat::version_2) return reader.read<Operation>();
  return read_format_1_fields(reader, reader.read<uint8_t>());
}

Operation read_format_1_fields(Reader& reader, uint8_t kind) {
  if (kind >= format_1_kind_count) {
    reader.fail("tag is unknown");
    return {};
  }
  return boost::mp11::mp_with_index<format_1_kind_count>(kind, [&](auto index) -> Operation {
    using Alternative = std::variant_alternative_t<index, Operation>;
    using Kind = std::remove_cvref_t<decltype(unbox_value(std::declval<const Alternative&>()))>;
    // A registry change stays boxed, so that its size limits are checked.
    return read_format_1_value<std::conditional_t<std::same_as<Kind, ChangeRegistry>, Alternative, Kind>>(reader);
  });
}

[[gnu::noinline]] void write_extensions(Writer& writer, const Transaction& transaction) {
  writer.write(static_cast<uint8_t>(get_approvals(transaction).size()));
  for (const Approval& approval : get_approvals(transaction)) {
    writer.write(approval_extension_type);
    writer.write(approval);
  }
}

void read_extensions(Reader& reader, Transaction& transaction) {
  const auto count = reader.read<uint8_t>();
  if (count == 0) return;
  if (count > approval_count_max) return reader.fail("a transaction has too many extensions");
  std::vector<Approval> approvals(count);
  for (Approval& approval : approvals) {
    read_count(reader, approval_extension_type, "a transaction has an unknown extension");
    reader.read(approval);
  }
  set_approvals(transaction, std::move(approvals));
}

[[gnu::flatten]] void write_transaction_prefix(Writer& writer, const Transaction& transaction) {
  const bool is_format_1 = transaction.format == TransactionFormat::version_1;
  writer.write(transaction.sender);
  writer.write(is_format_1 ? transaction.nonce : transaction.generation);
  writer.write(transaction.expiry_height);
  if (is_format_1) return;
  writer.write(format_2_marker);
  writer.write(transaction.payment);
  if (!transaction.payment) writer.write(transaction.nonce);
  writer.write(transaction.expiry_time_ms);
}

[[gnu::flatten]] void write_transaction_signer(Writer& writer, const Transaction& transaction) {
  if (transaction.format == TransactionFormat::version_2) {
    has_extensions(transaction) ? write_extensions(writer, transaction) : writer.write(uint8_t{0});
    writer.write(signer_key_count);
  }
  writer.write(transaction.public_key);
}

void Transaction::encode_to(Writer& writer) const {
  write_transaction_prefix(writer, *this);
  write_operation(writer, operation, format);
  write_transaction_signer(writer, *this);
  writer.write(signature);
}

void Transaction::decode_from(Reader& reader) {
  *this = {};
  reader.read(sender);
  reader.read(nonce);
  reader.read(expiry_height);
  if (const auto kind = reader.read<uint8_t>(); kind != format_2_marker) {
    operation = read_format_1_fields(reader, kind);
    reader.read(public_key);
  } else {
    format = TransactionFormat::version_2;
    generation = nonce;
    reader.read(payment);
    nonce = payment ? no_nonce : reader.read<Nonce>();
    reader.read(expiry_time_ms);
    reader.read(operation);
    read_extensions(reader, *this);
    read_signer_key(reader, public_key);
  }
  reader.read(signature);
}

void Cosignature::encode_to(Writer& writer) const {
  writer.write(account_id);
  writer.write(payment);
  writer.write(signer_key_count);
  writer.write(public_key);
  writer.write(signature);
}

void Cosignature::decode_from(Reader& reader) {
  reader.read(account_id);
  reader.read(payment);
  read_signer_key(reader, public_key);
  reader.read(signature);
}

}  // namespace proofledger

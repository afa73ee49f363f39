#include "ledger/packed_transactions.hpp"

#include "ledger/transaction_format.hpp"

namespace proofledger {
namespace {

static_assert(boost::pfr::tuple_size_v<Transaction> == 11 && boost::pfr::tuple_size_v<Transfer> == 4,
              "the packed encoding must cover every field");

constexpr uint8_t has_signer_flag = 1;
constexpr uint8_t has_expiry_flag = 2;
constexpr uint8_t is_transfer_flag = 4;
constexpr uint8_t has_reference_flag = 8;
/// Without is_transfer_flag, that bit announces extensions. The operation of such a transaction is never packed.
constexpr uint8_t has_extensions_flag = has_reference_flag;
constexpr uint8_t is_format_2_flag = 16;
constexpr uint8_t has_payment_flag = 32;
constexpr uint8_t has_stem_flag = 64;
constexpr uint8_t has_terms_flag = 128;

/// The fields of format 2 that consecutive transactions usually share.
struct SharedTerms {
  uint64_t generation = 0;
  uint64_t expiry_time_ms = 0;
  /// That of the last transfer.
  CurrencyCode currency{};

  bool operator==(const SharedTerms&) const = default;
};

/// What a transaction is encoded against. It points to the list's earlier transactions, which must not move.
class PackingContext {
 public:
  /// Returns the last transaction whose sender has the same low byte, or null.
  const Transaction* find_predecessor(AccountId sender) const { return by_sender_byte_[static_cast<uint8_t>(sender)]; }
  Height get_expiry_height() const { return expiry_height_; }

  const SharedTerms& get_terms() const { return terms_; }

  /// Returns the id of the predecessor, or zeros.
  PaymentId get_previous_id(AccountId sender) const {
    const Transaction* predecessor = find_predecessor(sender);
    return predecessor != nullptr && predecessor->payment ? predecessor->payment->id : PaymentId();
  }

  uint8_t compute_flags(const Transaction& transaction) const {
    const Transaction* predecessor = find_predecessor(transaction.sender);
    uint8_t flags = 0;
    if (predecessor == nullptr || predecessor->sender != transaction.sender ||
        predecessor->public_key != transaction.public_key) {
      flags |= has_signer_flag;
    }
    if (transaction.expiry_height != expiry_height_) flags |= has_expiry_flag;
    if (has_extensions(transaction)) {
      flags |= has_extensions_flag;
    } else if (const auto* transfer = std::get_if<Transfer>(&transaction.operation)) {
      flags |= is_transfer_flag;
      if (transfer->reference != ClientReference()) flags |= has_reference_flag;
    }
    if (transaction.format == TransactionFormat::version_1) return flags;
    flags |= is_format_2_flag;
    if (derive_terms(transaction) != terms_) flags |= has_terms_flag;
    if (transaction.payment) {
      flags |= has_payment_flag;
      const PaymentId previous_id = get_previous_id(transaction.sender);
      if (replace_payment_number(transaction.payment->id, 0) != replace_payment_number(previous_id, 0)) {
        flags |= has_stem_flag;
      }
    }
    return flags;
  }

  void add_transaction(const Transaction& transaction) {
    by_sender_byte_[static_cast<uint8_t>(transaction.sender)] = &transaction;
    expiry_height_ = transaction.expiry_height;
    if (transaction.format == TransactionFormat::version_2) terms_ = derive_terms(transaction);
  }

  SharedTerms derive_terms(const Transaction& transaction) const {
    const auto* transfer = std::get_if<Transfer>(&transaction.operation);
    return {transaction.generation, transaction.expiry_time_ms,
            transfer != nullptr ? transfer->currency : terms_.currency};
  }

 private:
  SharedTerms terms_;
  std::array<const Transaction*, 256> by_sender_byte_{};
  Height expiry_height_ = 0;
};

void write_varint(Writer& writer, uint64_t value) {
  for (; value >= 0x80; value >>= 7) writer.write(static_cast<uint8_t>(value | 0x80));
  writer.write(static_cast<uint8_t>(value));
}

uint64_t read_varint(Reader& reader) {
  uint64_t value = 0;
  for (unsigned shift = 0;; shift += 7) {
    const uint64_t byte = reader.read<uint8_t>();
    if ((byte == 0 && shift != 0) || (shift == 63 && byte > 1)) {
      reader.fail("varint is not minimal or exceeds 64 bits");
      return 0;
    }
    value |= (byte & 0x7F) << shift;
    if (byte < 0x80) return value;
  }
}

/// Writes `value - base` modulo 2^64 in zigzag form.
void write_difference(Writer& writer, uint64_t value, uint64_t base) {
  const uint64_t difference = value - base;
  write_varint(writer, (difference << 1) ^ (0 - (difference >> 63)));
}

uint64_t read_difference(Reader& reader, uint64_t base) {
  const uint64_t zigzag = read_varint(reader);
  return base + ((zigzag >> 1) ^ (0 - (zigzag & 1)));
}

void write_payment(Writer& writer, const PackingContext& context, uint8_t flags, AccountId sender,
                   const PaymentAttempt& payment) {
  if ((flags & has_stem_flag) != 0) writer.write_raw(payment.id.bytes.data(), payment_id_stem_size);
  write_difference(writer, get_payment_number(payment.id), get_payment_number(context.get_previous_id(sender)));
  write_varint(writer, payment.attempt);
}

PaymentAttempt read_payment(Reader& reader, const PackingContext& context, uint8_t flags, AccountId sender) {
  PaymentId id = context.get_previous_id(sender);
  if ((flags & has_stem_flag) != 0) reader.read_raw(id.bytes.data(), payment_id_stem_size);
  const uint64_t number = read_difference(reader, get_payment_number(id));
  const uint64_t attempt = read_varint(reader);
  if (number > UINT32_MAX || attempt > UINT16_MAX) reader.fail("number or attempt of a packed payment is too large");
  return {replace_payment_number(id, static_cast<uint32_t>(number)), static_cast<uint16_t>(attempt)};
}

void write_terms(Writer& writer, const PackingContext& context, const Transaction& transaction) {
  write_difference(writer, transaction.generation, context.get_terms().generation);
  write_difference(writer, transaction.expiry_time_ms, context.get_terms().expiry_time_ms);
  if (const auto* transfer = std::get_if<Transfer>(&transaction.operation)) writer.write(transfer->currency);
}

/// `transaction` has its operation.
void read_terms(Reader& reader, const PackingContext& context, uint8_t flags, Transaction& transaction) {
  SharedTerms terms = context.get_terms();
  auto* transfer = std::get_if<Transfer>(&transaction.operation);
  if ((flags & has_terms_flag) != 0) {
    terms.generation = read_difference(reader, terms.generation);
    terms.expiry_time_ms = read_difference(reader, terms.expiry_time_ms);
    if (transfer != nullptr) reader.read(terms.currency);
  }
  transaction.generation = terms.generation;
  transaction.expiry_time_ms = terms.expiry_time_ms;
  if (transfer == nullptr) return;
  if ((flags & is_transfer_flag) == 0 && transfer->currency != terms.currency) {
    reader.fail("a packed transfer with extensions has two currencies");
  }
  transfer->currency = terms.currency;
}

void write_transaction(Writer& writer, const PackingContext& context, const Transaction& transaction) {
  const uint8_t flags = context.compute_flags(transaction);
  const bool has_nonce = (flags & has_payment_flag) == 0;
  writer.write(flags);
  if ((flags & has_signer_flag) != 0) {
    writer.write(transaction.sender);
    writer.write(transaction.public_key);
    if (has_nonce) write_varint(writer, transaction.nonce);
  } else {
    writer.write(static_cast<uint8_t>(transaction.sender));
    if (has_nonce) write_difference(writer, transaction.nonce, context.find_predecessor(transaction.sender)->nonce);
  }
  if (!has_nonce) write_payment(writer, context, flags, transaction.sender, transaction.payment.value());
  if ((flags & has_expiry_flag) != 0) write_difference(writer, transaction.expiry_height, context.get_expiry_height());
  if ((flags & is_transfer_flag) != 0) {
    const auto& transfer = std::get<Transfer>(transaction.operation);
    writer.write(transfer.recipient);
    write_varint(writer, transfer.amount);
    if ((flags & has_reference_flag) != 0) writer.write(transfer.reference);
  } else {
    write_operation(writer, transaction.operation, transaction.format);
    if ((flags & has_extensions_flag) != 0) write_extensions(writer, transaction);
  }
  if ((flags & has_terms_flag) != 0) write_terms(writer, context, transaction);
  writer.write(transaction.signature);
}

void read_transaction(Reader& reader, const PackingContext& context, Transaction& transaction) {
  const auto flags = reader.read<uint8_t>();
  const bool has_nonce = (flags & has_payment_flag) == 0;
  if ((flags & is_format_2_flag) != 0) transaction.format = TransactionFormat::version_2;
  if ((flags & has_signer_flag) != 0) {
    reader.read(transaction.sender);
    reader.read(transaction.public_key);
    transaction.nonce = has_nonce ? read_varint(reader) : no_nonce;
  } else if (const Transaction* predecessor = context.find_predecessor(reader.read<uint8_t>())) {
    transaction.sender = predecessor->sender;
    transaction.public_key = predecessor->public_key;
    transaction.nonce = has_nonce ? read_difference(reader, predecessor->nonce) : no_nonce;
  } else {
    reader.fail("packed transaction repeats a sender that is not in its list");
  }
  if (!has_nonce) transaction.payment = read_payment(reader, context, flags, transaction.sender);
  transaction.expiry_height = context.get_expiry_height();
  if ((flags & has_expiry_flag) != 0) transaction.expiry_height = read_difference(reader, transaction.expiry_height);
  if ((flags & is_transfer_flag) != 0) {
    Transfer& transfer = transaction.operation.emplace<Transfer>();
    reader.read(transfer.recipient);
    transfer.amount = read_varint(reader);
    if ((flags & has_reference_flag) != 0) reader.read(transfer.reference);
  } else {
    transaction.operation = read_operation(reader, transaction.format);
    if ((flags & has_extensions_flag) != 0) read_extensions(reader, transaction);
  }
  if ((flags & is_format_2_flag) != 0) read_terms(reader, context, flags, transaction);
  reader.read(transaction.signature);
  if (flags != context.compute_flags(transaction)) reader.fail("flags of a packed transaction are not canonical");
}

}  // namespace

void write_packed_transactions(Writer& writer, std::span<const Transaction> transactions) {
  write_varint(writer, transactions.size());
  PackingContext context;
  for (const Transaction& transaction : transactions) {
    write_transaction(writer, context, transaction);
    context.add_transaction(transaction);
  }
}

void read_packed_transactions(Reader& reader, std::vector<Transaction>& transactions) {
  const uint64_t count = read_varint(reader);
  if (count > reader.get_remaining_size() / sizeof(Signature)) {
    return reader.fail("transaction count exceeds the remaining input");
  }
  transactions.resize(transactions.size() + count);
  PackingContext context;
  for (Transaction& transaction : std::span(transactions).last(count)) {
    read_transaction(reader, context, transaction);
    context.add_transaction(transaction);
  }
}

}  // namespace proofledger

#include "ledger/packed_transactions.hpp"

namespace proofledger {
namespace {

static_assert(boost::pfr::tuple_size_v<Transaction> == 6 && boost::pfr::tuple_size_v<Transfer> == 3,
              "the packed encoding must cover every field");

constexpr uint8_t has_signer_flag = 1;
constexpr uint8_t has_expiry_flag = 2;
constexpr uint8_t is_transfer_flag = 4;
constexpr uint8_t has_reference_flag = 8;

/// What a transaction is encoded against. It points to the list's earlier transactions, which must not move.
class PackingContext {
 public:
  /// Returns the last transaction whose sender has the same low byte, or null.
  const Transaction* find_predecessor(AccountId sender) const { return by_sender_byte_[static_cast<uint8_t>(sender)]; }
  Height get_expiry_height() const { return expiry_height_; }

  uint8_t compute_flags(const Transaction& transaction) const {
    const Transaction* predecessor = find_predecessor(transaction.sender);
    uint8_t flags = 0;
    if (predecessor == nullptr || predecessor->sender != transaction.sender ||
        predecessor->public_key != transaction.public_key) {
      flags |= has_signer_flag;
    }
    if (transaction.expiry_height != expiry_height_) flags |= has_expiry_flag;
    if (const auto* transfer = std::get_if<Transfer>(&transaction.operation)) {
      flags |= is_transfer_flag;
      if (transfer->reference != ClientReference()) flags |= has_reference_flag;
    }
    return flags;
  }

  void add_transaction(const Transaction& transaction) {
    by_sender_byte_[static_cast<uint8_t>(transaction.sender)] = &transaction;
    expiry_height_ = transaction.expiry_height;
  }

 private:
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

void write_transaction(Writer& writer, const PackingContext& context, const Transaction& transaction) {
  const uint8_t flags = context.compute_flags(transaction);
  writer.write(flags);
  if ((flags & has_signer_flag) != 0) {
    writer.write(transaction.sender);
    writer.write(transaction.public_key);
    write_varint(writer, transaction.nonce);
  } else {
    writer.write(static_cast<uint8_t>(transaction.sender));
    write_difference(writer, transaction.nonce, context.find_predecessor(transaction.sender)->nonce);
  }
  if ((flags & has_expiry_flag) != 0) write_difference(writer, transaction.expiry_height, context.get_expiry_height());
  if (const auto* transfer = std::get_if<Transfer>(&transaction.operation)) {
    writer.write(transfer->recipient);
    write_varint(writer, transfer->amount);
    if ((flags & has_reference_flag) != 0) writer.write(transfer->reference);
  } else {
    writer.write(transaction.operation);
  }
  writer.write(transaction.signature);
}

void read_transaction(Reader& reader, const PackingContext& context, Transaction& transaction) {
  const auto flags = reader.read<uint8_t>();
  if ((flags & has_signer_flag) != 0) {
    reader.read(transaction.sender);
    reader.read(transaction.public_key);
    transaction.nonce = read_varint(reader);
  } else if (const Transaction* predecessor = context.find_predecessor(reader.read<uint8_t>())) {
    transaction.sender = predecessor->sender;
    transaction.public_key = predecessor->public_key;
    transaction.nonce = read_difference(reader, predecessor->nonce);
  } else {
    reader.fail("packed transaction repeats a sender that is not in its list");
  }
  transaction.expiry_height = context.get_expiry_height();
  if ((flags & has_expiry_flag) != 0) transaction.expiry_height = read_difference(reader, transaction.expiry_height);
  if ((flags & is_transfer_flag) != 0) {
    Transfer& transfer = transaction.operation.emplace<Transfer>();
    reader.read(transfer.recipient);
    transfer.amount = read_varint(reader);
    if ((flags & has_reference_flag) != 0) reader.read(transfer.reference);
  } else {
    reader.read(transaction.operation);
  }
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

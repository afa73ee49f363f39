#include "support/reference_reservations.hpp"

#include "support/reference_model.hpp"

namespace proofledger {
namespace {

constexpr size_t capture_kind = 19;

Hash compute_key(const OpenReservation& entry) {
  const Reservation& terms = entry.reservation;
  return hash_values(HashDomain("proofledger reservation"), terms.id, terms.payer, terms.recipient, terms.resolver,
                     terms.amount, terms.reference, terms.currency);
}

Hash hash_entries(std::span<const OpenReservation> entries, size_t depth) {
  if (entries.empty()) return {};
  if (entries.size() == 1) {
    return hash_values(HashDomain("proofledger reservation leaf"), compute_key(entries[0]), entries[0].expiry_time_ms);
  }
  std::array<std::vector<OpenReservation>, 2> sides;
  for (const OpenReservation& entry : entries) {
    sides.at((compute_key(entry).bytes.at(depth / 8) & (0x80 >> (depth % 8))) != 0 ? 1 : 0).push_back(entry);
  }
  return hash_values(HashDomain("proofledger reservation branch"), static_cast<uint32_t>(sides[0].size()),
                     hash_entries(sides[0], depth + 1), static_cast<uint32_t>(sides[1].size()),
                     hash_entries(sides[1], depth + 1));
}

/// `offset` is 0 for a capture, 1 for a void and 2 for an expiry.
PaymentAttempt compute_resolution_attempt(const Reservation& terms, size_t offset) {
  Bytes input(terms.id.bytes.begin(), terms.id.bytes.begin() + 24);
  std::ranges::copy(encode(uint64_t{terms.resolver} << 32), std::back_inserter(input));
  const Hash digest = hash_bytes(HashDomain("proofledger resolution id"), input);
  PaymentId id = terms.id;
  std::copy_n(digest.bytes.begin(), 20, id.bytes.begin() + 4);
  return {
      replace_payment_number(id, static_cast<uint32_t>(0x4000'0000 + (4 * size_t{get_payment_number(id)}) + offset))};
}

}  // namespace

const Reservation* find_reference_terms(const Operation& operation) {
  if (const auto* kind = find_kind<CaptureReservation>(operation)) return &kind->reservation;
  if (const auto* kind = find_kind<VoidReservation>(operation)) return &kind->reservation;
  const auto* kind = find_kind<ExpireReservation>(operation);
  return kind != nullptr ? &kind->reservation : nullptr;
}

Amount sum_reference_amounts(std::span<const OpenReservation> entries) {
  Amount total = 0;
  for (const OpenReservation& entry : entries) total += entry.reservation.amount;
  return total;
}

Hash hash_reference_reservations(std::span<const OpenReservation> entries, uint64_t salt) {
  return hash_values(HashDomain("proofledger reservations"), salt, static_cast<uint32_t>(entries.size()),
                     sum_reference_amounts(entries), hash_entries(entries, 0));
}

bool ReferenceModel::has_valid_terms(const Transaction& transaction) {
  const auto are_valid = [](const PaymentId& id, Amount amount, const CurrencyCode& code) {
    return get_payment_number(id) < 0x1000'0000 && static_cast<int64_t>(amount) > 0 &&
           std::string_view(code.data(), 3).find_first_not_of("ABCDEFGHIJKLMNOPQRSTUVWXYZ") == std::string_view::npos;
  };
  if (const auto* reserve = find_kind<Reserve>(transaction.operation)) {
    return transaction.payment && are_valid(transaction.payment->id, reserve->amount, reserve->currency) &&
           reserve->valid_for_ms >= 1 && reserve->valid_for_ms <= 31'622'400'000;
  }
  const Reservation* terms = find_reference_terms(transaction.operation);
  if (terms == nullptr) return true;
  if (!are_valid(terms->id, terms->amount, terms->currency)) return false;
  if (const auto* capture = find_kind<CaptureReservation>(transaction.operation))
    return capture->amount <= terms->amount;
  if (find_kind<VoidReservation>(transaction.operation) != nullptr) return true;
  return transaction.sender == terms->payer && transaction.payment == compute_resolution_attempt(*terms, 2);
}

const OpenReservation* ReferenceModel::find_open_reservation(const Reservation& reservation) const {
  if (!has_account(reservation.payer)) return nullptr;
  const std::vector<OpenReservation>& entries = wallets_.at(reservation.payer).reservations;
  const auto entry = std::ranges::find(entries, reservation, &OpenReservation::reservation);
  return entry != entries.end() ? &*entry : nullptr;
}

Outcome ReferenceModel::apply_reserve(const Transaction& transaction, const BlockDescriptor& descriptor) {
  const auto& [recipient, resolver, amount, valid_for_ms, reference, currency] =
      *find_kind<Reserve>(transaction.operation);
  Wallet& payer = wallets_.at(transaction.sender);
  if (!has_account(recipient) || registry_.is_retired(recipient)) return Outcome::unknown_recipient;
  if (payer.currency != currency || wallets_.at(recipient).currency != currency) return Outcome::currency_mismatch;
  if (payer.is_frozen) return Outcome::sender_frozen;
  if (wallets_.at(recipient).is_frozen) return Outcome::recipient_frozen;
  if (amount + sum_reference_amounts(payer.reservations) > payer.balance) return Outcome::insufficient_funds;
  const auto controls = charge_hot_key(transaction, transaction.sender, {amount}, descriptor.timestamp_ms);
  if (!controls) return Outcome::hot_key_limit_reached;
  if (!has_account(resolver) || registry_.is_retired(resolver)) return Outcome::unknown_account;
  if (payer.reservations.size() == 65536) return Outcome::reservation_limit_reached;
  payer.controls = *controls;
  payer.reservations.push_back(
      {{transaction.payment.value().id, transaction.sender, recipient, resolver, amount, reference, currency},
       descriptor.timestamp_ms + valid_for_ms});
  return Outcome::applied;
}

Outcome ReferenceModel::apply_resolution(const Transaction& transaction, const BlockDescriptor& descriptor) {
  const Reservation& terms = *find_reference_terms(transaction.operation);
  const size_t offset = transaction.operation.index() - capture_kind;
  if (offset != 2 && transaction.sender != terms.resolver) return Outcome::not_resolver;
  const auto is_used = [&](size_t other_offset) {
    return get_attempt_state(terms.payer, compute_resolution_attempt(terms, other_offset)) != AttemptState::unused;
  };
  if (is_used(0)) return Outcome::reservation_captured;
  if (is_used(1)) return Outcome::reservation_voided;
  if (is_used(2)) return Outcome::reservation_expired;
  if (find_open_reservation(terms) == nullptr) return Outcome::unknown_reservation;
  const OpenReservation entry = *find_open_reservation(terms);
  if (offset == 0 && descriptor.timestamp_ms > entry.expiry_time_ms && !registry_.has_role(payment_suspension))
    return Outcome::reservation_expired;
  Wallet& payer = wallets_.at(terms.payer);
  if (offset != 2 && descriptor.rules_version >= RulesVersion::version_4 && terms.payer == terms.resolver &&
      !has_full_authority(transaction, terms.payer, transaction.public_key)) {
    const Amount paid_amount = offset == 0 ? find_kind<CaptureReservation>(transaction.operation)->amount : 0;
    if (terms.amount > paid_amount + payer.controls.signers.value().policy.hot_key_limit)
      return Outcome::hot_key_limit_reached;
  }
  std::erase(payer.reservations, entry);
  const Outcome outcome = offset == 0 ? apply_postings(transaction, descriptor) : Outcome::applied;
  if (outcome == Outcome::applied) {
    payer.attempts[compute_resolution_attempt(terms, offset)] = AttemptState::applied;
  } else {
    payer.reservations.push_back(entry);
  }
  return outcome;
}

}  // namespace proofledger

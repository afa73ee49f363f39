#include "ledger/reservation_rules.hpp"

namespace proofledger {
namespace {

std::optional<uint64_t> find_expiry_time(const Reservation& reservation, const StateReader& state) {
  const AccountRecord* payer = state.find_account(reservation.payer);
  if (payer == nullptr) return std::nullopt;
  return state.reservations.get_set(reservation.payer, *payer).find_expiry_time(reservation);
}

/// Returns the outcome that names the resolution of `reservation`, if it has one.
std::optional<Outcome> find_earlier_resolution(const Reservation& reservation, const StateReader& state) {
  constexpr std::array outcomes{Outcome::reservation_captured, Outcome::reservation_voided,
                                Outcome::reservation_expired};
  if (state.find_account(reservation.payer) == nullptr) return std::nullopt;
  for (const Resolution resolution : all_resolutions) {
    const PaymentAttempt attempt{derive_resolution_id(reservation, resolution)};
    if (state.get_attempt_state(reservation.payer, attempt) != AttemptState::unused) {
      return outcomes.at(static_cast<size_t>(resolution));
    }
  }
  return std::nullopt;
}

std::map<AccountId, std::vector<Hash>> list_witness_keys(const SegmentWitness& witness) {
  std::map<AccountId, std::vector<Hash>> keys;
  for (const Transaction& transaction : witness.transactions) {
    if (const auto terms = find_reservation(transaction)) keys[terms->payer].push_back(hash_reservation(*terms));
  }
  return keys;
}

}  // namespace

bool has_valid_reservation_fields(const Transaction& transaction) {
  const std::optional<Reservation> reservation = find_reservation(transaction);
  if (!reservation || transaction.format == TransactionFormat::version_1 ||
      get_payment_number(reservation->id) >= reservation_number_limit || reservation->amount == 0 ||
      reservation->amount > amount_max || !is_currency_code(reservation->currency)) {
    return false;
  }
  const Operation& operation = transaction.operation;
  if (const auto* reserve = find_kind<Reserve>(operation)) {
    return reserve->valid_for_ms != 0 && reserve->valid_for_ms <= reservation_duration_ms_max;
  }
  if (const auto* capture = find_kind<CaptureReservation>(operation)) return capture->amount <= reservation->amount;
  return find_kind<VoidReservation>(operation) != nullptr ||
         (transaction.sender == reservation->payer &&
          transaction.payment == PaymentAttempt{derive_resolution_id(*reservation, Resolution::expired)});
}

std::optional<SkipReason> check_expiry(const Reservation& reservation, const TransitionContext& context,
                                       const StateReader& state) {
  const std::optional<uint64_t> expiry_time_ms = find_expiry_time(reservation, state);
  if (expiry_time_ms && *expiry_time_ms < context.timestamp_ms) return std::nullopt;
  return SkipReason::not_authorized;
}

Outcome evaluate_reserve(AccountId payer, const Reserve& reserve, const StateReader& state) {
  if (state.find_account(reserve.resolver) == nullptr || state.registry.is_retired(reserve.resolver)) {
    return Outcome::unknown_account;
  }
  const ReservationSet& set = state.reservations.get_set(payer, *state.find_account(payer));
  return set.get_count() < open_reservation_count_max ? Outcome::applied : Outcome::reservation_limit_reached;
}

Outcome evaluate_resolution(const Transaction& transaction, const TransitionContext& context,
                            const StateReader& state) {
  const auto [reservation, resolution] = find_resolution(transaction.operation).value();
  if (transaction.sender != reservation.resolver) return Outcome::not_resolver;
  if (const auto outcome = find_earlier_resolution(reservation, state)) return *outcome;
  const std::optional<uint64_t> expiry_time_ms = find_expiry_time(reservation, state);
  if (!expiry_time_ms) return Outcome::unknown_reservation;
  const bool is_late = resolution == Resolution::captured && *expiry_time_ms < context.timestamp_ms &&
                       !state.registry.are_payments_suspended();
  return is_late ? Outcome::reservation_expired : Outcome::applied;
}

Amount get_withheld_amount(const Operation& operation, AccountId account_id, const AccountRecord& record,
                           const StateReader& state) {
  const auto* capture = find_kind<CaptureReservation>(operation);
  const bool is_releasing = capture != nullptr && capture->reservation.payer == account_id;
  return state.reservations.get_set(account_id, record).get_amount() - (is_releasing ? capture->reservation.amount : 0);
}

void export_witness_reservations(SegmentWitness& witness,
                                 const std::function<const ReservationSet&(AccountId)>& get_set) {
  std::optional<std::map<AccountId, std::vector<Hash>>> keys;
  for (size_t index = 0; index < witness.accounts.size(); ++index) {
    const ReservationSet& set = get_set(witness.account_ids[index]);
    if (set.is_empty()) continue;
    if (!keys) keys = list_witness_keys(witness);
    witness.accounts[index].reservations = set.extract_paths((*keys)[witness.account_ids[index]]);
  }
}

Status check_witness_reservations(const SegmentWitness& witness) {
  for (const auto& [account_id, keys] : list_witness_keys(witness)) {
    if (account_id >= witness.account_count) continue;
    const size_t index = std::ranges::lower_bound(witness.account_ids, account_id) - witness.account_ids.begin();
    const ReservationSet& set = witness.accounts.at(index).reservations;
    if (!std::ranges::all_of(keys, [&](const Hash& key) { return set.is_revealed(key); })) {
      return make_error("witness_invalid", "account {} hides a reservation that the segment reads", account_id);
    }
  }
  return {};
}

}  // namespace proofledger

#include "ledger/reservation.hpp"

namespace proofledger {

const char* get_resolution_name(Resolution resolution) {
  static constexpr std::array names{"captured", "voided", "expired"};
  return names.at(static_cast<size_t>(resolution));
}

// The digest covers the resolver, so the outcome of invented terms says nothing about another resolver's reservation.
PaymentId derive_resolution_id(const Reservation& reservation, Resolution resolution) {
  static constexpr HashDomain resolution_domain("proofledger resolution id");
  constexpr size_t time_size = 4;
  const Hash digest = hash_values(resolution_domain, replace_payment_number(reservation.id, 0), reservation.resolver);
  PaymentId id = reservation.id;
  std::copy_n(digest.bytes.begin(), payment_id_stem_size - time_size, id.bytes.begin() + time_size);
  const uint32_t number = get_payment_number(id) % reservation_number_limit;
  return replace_payment_number(id, (4 * (reservation_number_limit + number)) + static_cast<uint32_t>(resolution));
}

}  // namespace proofledger

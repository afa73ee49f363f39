#include "ledger/attempt.hpp"

namespace proofledger {

// The used attempts of an id are consecutive from 0, and all but the last have failed.
IdStatus find_id_status(const PaymentId& id, const std::function<AttemptState(const PaymentAttempt&)>& get_state) {
  IdStatus status{id, 0, get_state({id, 0})};
  uint32_t unused_attempt = uint32_t{attempt_max} + 1;
  while (status.state == AttemptState::failed && status.attempt + 1U < unused_attempt) {
    const auto attempt =
        static_cast<uint16_t>(std::min((2U * status.attempt) + 1, (status.attempt + unused_attempt) / 2));
    if (const AttemptState state = get_state({id, attempt}); state == AttemptState::unused) {
      unused_attempt = attempt;
    } else {
      status = {id, attempt, state};
    }
  }
  return status;
}

const char* get_attempt_state_name(AttemptState state) {
  static constexpr std::array names = {"unused", "applied", "failed", "cancelled"};
  return names.at(static_cast<size_t>(state));
}

}  // namespace proofledger

#include "client/development_keys.hpp"

namespace proofledger {

KeySeed derive_development_key(const KeySeed& wallet_seed, AccountId account_id) {
  constexpr HashDomain domain("proofledger development key");
  return KeySeed{hash_values(domain, wallet_seed, account_id).bytes};
}

}  // namespace proofledger

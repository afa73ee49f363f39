#include "bench/transfer_keys.hpp"

#include <random>

#include "client/idempotency_key.hpp"
#include "client/signing.hpp"
#include "net/host.hpp"

namespace proofledger {

TransferKeys::TransferKeys(const Hash& chain_id, const LoadOptions& options, AccountId hot_wallet)
    : chain_id_(chain_id),
      key_form_(options.key_form),
      hot_wallet_(hot_wallet),
      series_id_(options.start_time ? options.start_time->time_since_epoch().count() ^ options.seed
                                    : get_native_random_source().draw_uint64()) {}

void TransferKeys::assign_keys(std::span<Transaction> transactions) const {
  if (key_form_ == KeyForm::none) return;
  std::mt19937_64 generator(get_native_random_source().draw_uint64());
  const bool is_uuid = key_form_ == KeyForm::uuidv7 || key_form_ == KeyForm::random;
  const auto time_ms = key_form_ == KeyForm::uuidv7 ? std::optional(get_unix_time_ms()) : std::nullopt;
  for (Transaction& transaction : transactions) {
    if (key_form_ == KeyForm::treasury && transaction.sender != hot_wallet_) continue;
    const std::string key =
        is_uuid ? format_uuid(std::bit_cast<std::array<uint8_t, 16>>(std::array{generator(), generator()}), time_ms)
                : fmt::format("bench-{:x}-{:06}", series_id_, transaction.nonce);
    transaction.payment = PaymentAttempt{derive_payment_id(chain_id_, transaction.sender, key).value()};
    transaction.nonce = no_nonce;
  }
}

}  // namespace proofledger

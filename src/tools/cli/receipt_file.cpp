#include "cli/receipt_file.hpp"

#include "api/json.hpp"
#include "base/hex.hpp"
#include "client/receipt_verification.hpp"
#include "files/text_file.hpp"

namespace proofledger {

Result<Receipt> load_verified_receipt(const std::filesystem::path& path,
                                      const std::shared_ptr<const ChainContext>& genesis,
                                      const std::optional<PinnedCheckpoint>& checkpoint) {
  const Result<std::string> text = read_text_file(path);
  PROOFLEDGER_RETURN_IF_ERROR(text);
  const Result<ReceiptFile> receipt = parse_receipt_file(*text);
  const Status status = receipt.and_then([&](const ReceiptFile& file) -> Status {
    EpochHistory epochs(genesis, checkpoint);
    PROOFLEDGER_RETURN_IF_ERROR(epochs.add_handovers(file.handovers));
    return FinalityVerifier(epochs).verify_receipt(file.receipt);
  });
  if (!status) {
    return make_error(status.error().code, "{} is not a valid receipt of chain {}: {}", path.string(),
                      format_hex(genesis->chain_id), status.error().message);
  }
  return receipt->receipt;
}

}  // namespace proofledger

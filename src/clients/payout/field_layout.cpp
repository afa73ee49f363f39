#include "payout/field_layout.hpp"

namespace proofledger {
namespace {

constexpr uint16_t layout_digest_max = (1U << 12) - 1;

}  // namespace

uint16_t compute_layout_digest(const PayoutFile& file) {
  if (file.extra_columns.digest == 0) return 0;
  uint64_t sum = 0;
  size_t row_index = 0;
  file.rows.visit_rows([&](const PayoutRow& row) {
    const uint64_t row_hash =
        compute_short_hash(encode_row_transfer(row.transfer)) + file.extra_columns.row_digests.at(row_index++);
    // A row digest is linear in its fields, so a sum of row_hash would not depend on their rows.
    sum += compute_short_hash(encode(row_hash));
  });
  return static_cast<uint16_t>(1 + (compute_short_hash(encode(sum)) % layout_digest_max));
}

Status check_layout_digest(const PayoutSelection& selection, uint16_t layout_digest) {
  bool has_other_layout = false;
  for (const PayoutBatch& batch : selection.payout) {
    if (batch.file.key != selection.key) continue;
    if (layout_digest == 0 || batch.numeral_grouping == 0 || batch.numeral_grouping == layout_digest) return {};
    has_other_layout = true;
  }
  if (!has_other_layout) return {};
  return make_error("payout_ambiguous",
                    "the file has the rows and the extra values of an earlier payout, but those values are in other "
                    "rows or columns, or a column has another name; nothing was sent. If it is that payout's file, "
                    "give --payout-nonce {}. If it is for another period, give a new --name",
                    selection.payout.front().payout_nonce);
}

}  // namespace proofledger

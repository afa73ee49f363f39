#include "http_api/known_block.hpp"

namespace proofledger {

std::optional<HttpResponse> check_known_block(const HeaderStore& header_store, const KnownBlock& block,
                                              bool is_submission) {
  const Height final_height = header_store.get_last_header().height;
  if (block.height > final_height && is_submission) {
    const Error error{"not_found",
                      fmt::format("known_block has height {}, but the final height is {}", block.height, final_height)};
    return make_problem_response(404, error, true);
  }
  const Result<std::string> prefix = read_hash_prefix(header_store, block.height);
  if (!prefix || *prefix == block.hash_prefix) return std::nullopt;
  const Error error{"chain_mismatch",
                    fmt::format("the final header at height {} has the hash prefix {}, but known_block has {}",
                                block.height, *prefix, block.hash_prefix)};
  return make_problem_response(409, error, false);
}

}  // namespace proofledger

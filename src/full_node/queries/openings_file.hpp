#pragma once

// The files `openings-ID-HEIGHT`, with the accounts that one registrar has opened. Blocking.

#include "access/grant.hpp"
#include "storage/value_file.hpp"

namespace proofledger {

inline constexpr FileFormat openings_format{{'P', 'L', 'O', 'P', 'E', 'N', 'E', 'D'}, 1};

/// The openings up to `height`.
struct Openings {
  Height height = 0;
  /// Of that height. They identify the chain, because a restore can give the same ids to other accounts.
  Hash header_hash;
  uint64_t generation = 0;
  std::vector<AccountRange> ranges;
};

/// Returns height 0 if the file is missing, invalid or unreadable.
inline Openings read_openings_file(FileSystem& file_system, const std::filesystem::path& path, const Hash& chain_id) {
  Openings openings =
      read_repairable_value_file<Openings>(file_system, path, {openings_format, chain_id}).value_or(Openings());
  uint64_t first_min = 0;
  for (const auto& [first, last] : openings.ranges) {
    if (first < first_min || last < first) return {};
    first_min = uint64_t{last} + 1;
  }
  return openings;
}

}  // namespace proofledger

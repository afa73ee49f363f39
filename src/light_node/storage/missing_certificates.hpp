#pragma once

// A catch-up or repair stores one certificate for hundreds of headers, all of which a receipt then carries.

#include "storage/header_store.hpp"

namespace proofledger {

/// The most heights that one search for certificates covers.
inline constexpr Height certificate_range_size = 512;

/// Returns a height from which the shortest proof was found to be long, and forgets it. Up to certificate_range_size
/// heights from it on lack a certificate. Never waits for I/O.
std::optional<Height> take_uncertified_height(HeaderStore& store);

/// Adds verified certificates, each of which finalizes a header of `store`. Skips those whose header is damaged, is
/// pruned or has one. A crash may undo it. Blocking.
void add_certificates(HeaderStore& store, std::span<const QuorumCertificate> certificates);

}  // namespace proofledger

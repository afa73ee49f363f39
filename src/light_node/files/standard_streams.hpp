#pragma once

namespace proofledger {

/// Opens /dev/null on each of the descriptors 0 to 2 that is closed. A file or lock would otherwise get that number,
/// and then receive log output or be replaced by it. Call it before anything is opened.
void reserve_standard_descriptors();

}  // namespace proofledger

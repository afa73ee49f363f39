#pragma once

namespace proofledger {

/// Makes the calling thread yield its core to the process's other threads, permanently. It keeps about a tenth of a
/// contended core, so other programs cannot starve it. A repeated call changes nothing.
void lower_thread_priority();

}  // namespace proofledger

#pragma once

#include "faults/forwarding_transport.hpp"
#include "recovery/messages.hpp"

namespace proofledger {

/// Returns true if `message` answers another holder on Channel::snapshot. A fault that serves nothing must still send
/// its node's own requests, or that node never restores its history.
inline bool is_recovery_answer(Channel channel, ByteSpan message) {
  return channel == Channel::snapshot && !has_alternative_tag<RecoveryMessage, SnapshotRequest>(message) &&
         !has_alternative_tag<RecoveryMessage, ResultsRequest>(message) &&
         !has_alternative_tag<RecoveryMessage, BlockPartRequest>(message) &&
         !has_alternative_tag<RecoveryMessage, CertificateRequest>(message) &&
         !has_alternative_tag<RecoveryMessage, TimestampsRequest>(message) &&
         !has_alternative_tag<RecoveryMessage, IdRangesRequest>(message) &&
         !has_alternative_tag<RecoveryMessage, CustodyCheck>(message);
}

}  // namespace proofledger

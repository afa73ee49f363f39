#pragma once

// The messages of Channel::membership.

#include <variant>

#include "chain/halt_recovery.hpp"
#include "chain/handover.hpp"

namespace proofledger {

/// The epoch that the sender runs. Its later consensus messages belong to that epoch. A member that has sent none on a
/// link runs epoch 0.
struct EpochStatus {
  Epoch epoch = 0;
};

/// Consecutive hand-overs, from the epoch of the receiver's last status on. The next batch follows its next status.
struct HandoverBatch {
  std::vector<Handover> handovers;
};

/// A running holder's answer to a batch whose first hand-over a recovery has replaced. The certificate is of the epoch
/// that this hand-over ends, has a higher rank, and commits another block.
struct HandoverRefutation {
  QuorumCertificate certificate;
};

/// The view floor of the sender's recovery, or 0. A member that has a lower one answers with its own announcement, and
/// one that has a higher one with that recovery.
struct RecoveryAnnouncement {
  View view_floor = 0;
};

/// A client's request to adopt the start of a recovery's generation. A holder in a later epoch ignores `operation`.
struct GenerationRequest {
  Epoch recovery_epoch = 0;
  StartGeneration operation;
};

/// A holder's answer to a GenerationRequest: the highest generation number that it has synced or finalized.
struct GenerationAnnouncement {
  uint64_t number = 0;
};

/// A holder's answer to a client's recovery or GenerationRequest that does not fit its chain. It needs no signatures on
/// the start, so a client can ask all holders before any adopts it.
struct RecoveryRefusal {
  View view_floor = 0;
};

/// A holder's answer to a GenerationRequest whose start does not name its process. It takes that start only from peers.
struct ProcessUnnamed {
  uint64_t number = 0;
};

using HaltMessage = std::variant<SignedSurvey, SignedReport, RecoveryAnnouncement, SignedRecovery, GenerationRequest,
                                 GenerationAnnouncement, RecoveryRefusal, ProcessUnnamed>;
using MembershipMessage = std::variant<EpochStatus, HandoverBatch, HaltMessage, HandoverRefutation>;

inline SharedBytes encode_halt_message(HaltMessage message) {
  return encode_shared(MembershipMessage(std::move(message)));
}

/// Of the hand-overs in one batch. Any single hand-over fits.
inline constexpr size_t handover_batch_size_max = 2 * membership_delta_size_max;

}  // namespace proofledger

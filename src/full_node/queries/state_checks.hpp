#pragma once

// The refusals that all reads of the current state share.

#include "sessions/client_service.hpp"

namespace proofledger {

QueryError make_unknown_account_error(AccountId account_id, Height height);
QueryError make_no_certificate_error();
QueryError make_unconfirmed_error(const Executor& executor);

/// With `allows_stale_state`, any final state passes.
std::optional<QueryError> check_caught_up(const IngressHost& host, bool allows_stale_state);
/// Refuses a proof whose siblings would let a scoped token guess the balance of another account.
std::optional<QueryError> check_proof_privacy(const Executor& executor, const AccessGrant& grant, AccountId account_id);
/// Returns why `grant` gets no proof of the account now.
std::optional<QueryError> check_account_proof(const Executor& executor, const AccessGrant& grant, AccountId account_id);

}  // namespace proofledger

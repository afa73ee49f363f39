#pragma once

#include "ledger/operation.hpp"

namespace proofledger {

/// Returns nothing for a kind that has no reference.
std::optional<ClientReference> find_reference(const Operation& operation);
/// Returns a kind without a reference unchanged.
Operation replace_reference(const Operation& operation, const ClientReference& reference);

/// Returns a random reference for a new operation whose caller gave none. Its prefix is in no text.
ClientReference generate_reference();
bool has_generated_reference(const Operation& operation);
/// Returns true if `operation` has a reference that is neither zero nor from generate_reference().
bool has_caller_reference(const Operation& operation);

/// Returns true if an earlier SDK sent this kind with a key, and its repetition would have an effect.
bool is_repeatable_kind(const Operation& operation);

}  // namespace proofledger

#pragma once

// Finds who has a role, and grants roles with the governance key of a development cluster.

#include "cli/operation_command.hpp"

namespace proofledger {

/// Returns a text such as "issuer of USD".
std::string describe_role(const RoleAssignment& assignment);

/// Applies `delta` with the governance key in the cluster directory, and a nonce of development wallet 0.
Status change_local_registry(const WalletOptions& options, const RegistryDelta& delta);

/// Returns the only wallet that has the role. If none has it, a development cluster grants it to wallet 0.
Result<AccountId> find_role_holder(const WalletConnection& connection, const OperationOptions& options, Role role,
                                   const std::optional<CurrencyCode>& currency);

}  // namespace proofledger

#pragma once

#include "client/operation_reference.hpp"

namespace proofledger {

/// Converts the text of a reference to the 16 bytes that a transfer signs. A UUID or 32 hexadecimal digits are decoded,
/// a text of at most 16 bytes is padded with zeros, and a longer one is hashed. Fails with "reference_invalid".
Result<ClientReference> encode_reference(std::string_view text);

/// Returns the text of a reference that is printable UTF-8 padded with zeros, and otherwise its hexadecimal digits.
/// encode_reference() is its inverse.
std::string format_reference(const ClientReference& reference);
/// Returns a view into `reference` if its bytes are printable text.
std::optional<std::string_view> find_reference_text(const ClientReference& reference);

}  // namespace proofledger

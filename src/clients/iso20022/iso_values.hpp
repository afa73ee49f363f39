#pragma once

// The amounts and times of ISO 20022 messages.

#include "chain/genesis.hpp"
#include "ledger/transaction.hpp"
#include "xml/xml_writer.hpp"

namespace proofledger {

/// In characters, of the type Max35Text.
inline constexpr size_t iso_identifier_length_max = 35;

/// Parses an xs:decimal without rounding. Fails with "amount_invalid".
Result<Amount> parse_iso_amount(std::string_view text, const Currency& currency);
/// Fails with "amount_too_long" above the standard's 18 digits or 5 decimals.
Result<std::string> format_iso_amount(Amount amount, const Currency& currency);
/// Adds an element with the attribute Ccy.
Status add_amount_element(XmlWriter& writer, std::string_view path, Amount amount, const Currency& currency);

/// Parses an xs:date or xs:dateTime to seconds since the Unix epoch. One without an offset is in the local time zone.
std::optional<int64_t> parse_iso_time(std::string_view text);

/// Returns 32 random hexadecimal digits.
std::string generate_message_id();

/// Returns "urn:iso:std:iso:20022:tech:xsd:" and `message_name`.
std::string make_iso_namespace(std::string_view message_name);

}  // namespace proofledger

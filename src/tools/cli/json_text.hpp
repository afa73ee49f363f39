#pragma once

#include <boost/json/value.hpp>
#include <string>

namespace proofledger {

/// Serializes `value` on one line. Unlike boost::json::serialize(), it prints a finite double in plain decimal form,
/// rounded to three decimals, and omits the sequences of a string value that are not UTF-8.
std::string format_plain_json(const boost::json::value& value);

}  // namespace proofledger

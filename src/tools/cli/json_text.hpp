#pragma once

#include <boost/json/value.hpp>
#include <string>

namespace proofledger {

/// Serializes `value` on one line. Unlike boost::json::serialize(), it prints a finite double in plain decimal form,
/// rounded to three decimals.
std::string format_plain_json(const boost::json::value& value);

}  // namespace proofledger

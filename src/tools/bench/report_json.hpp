#pragma once

// The JSON forms of a report; docs/operate/benchmark.md describes their fields.

#include <boost/json/object.hpp>

#include "base/result.hpp"
#include "bench/run_record.hpp"

namespace proofledger {

double convert_to_ms(Duration duration);

/// Returns the members that the bench command prints.
boost::json::object format_summary(const BenchReport& report);

/// Returns the members that only a report file has: "timeline", and "record" for read_report_record().
boost::json::object format_details(const RunRecord& record);

/// Fails with "report_invalid" unless `report` has a well-formed "record".
Result<RunRecord> read_report_record(const boost::json::value& report);

}  // namespace proofledger

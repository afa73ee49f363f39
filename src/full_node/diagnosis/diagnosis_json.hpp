#pragma once

#include "diagnosis/diagnosis.hpp"

namespace proofledger {

/// Returns the output of `diagnose --json`, which is also the body of /v1/diagnosis.
boost::json::object write_diagnosis_json(const Diagnosis& diagnosis);

}  // namespace proofledger

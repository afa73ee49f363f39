#pragma once

#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include <concepts>
#include <iostream>
#include <string_view>

namespace proofledger {

/// Passes only if exactly one EXPECT_* fails in `assertion`. `bug` describes the open bug. See
/// docs/internals/testing.md.
void expect_known_failure(std::string_view bug, const std::invocable auto& assertion) {
  testing::TestPartResultArray results;
  {
    const testing::ScopedFakeTestPartResultReporter reporter(&results);
    assertion();
  }
  if (results.size() == 1 && results.GetTestPartResult(0).nonfatally_failed()) {
    std::cout << "expected failure: " << bug << ": " << results.GetTestPartResult(0).message() << '\n';
    return;
  }
  if (results.size() == 0) {
    ADD_FAILURE() << "the assertion holds; if this bug is fixed, remove expect_known_failure: " << bug;
  }
  for (int index = 0; index < results.size(); ++index) {
    ADD_FAILURE() << "expected exactly one non-fatal failure, but got: " << results.GetTestPartResult(index);
  }
}

}  // namespace proofledger

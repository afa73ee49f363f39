#include <gmock/gmock.h>

#include "bench/trace_file.hpp"

namespace proofledger {
namespace {

TEST(TraceFile, ParsesEveryAction) {
  const auto rows = parse_trace_text(trace_header +
                                     "0,1,2,30,submit\n5,2,3,40,submit_after:0\n6,,,,resubmit:1\n7,2,4,1,conflict:2\n"
                                     "8,2,3,40,status:2\n9,3,99,1,invalid_signature\n");
  const std::vector<TraceRow> expected{
      {.sender = 1, .recipient = 2, .amount = 30},
      {.offset = 5us,
       .sender = 2,
       .recipient = 3,
       .amount = 40,
       .action = TraceAction::submit_after,
       .transaction_row = 1},
      {.offset = 6us, .action = TraceAction::resubmit, .target_row = 1, .transaction_row = 1},
      {.offset = 7us,
       .sender = 2,
       .recipient = 4,
       .amount = 1,
       .action = TraceAction::conflict,
       .target_row = 2,
       .transaction_row = 3},
      {.offset = 8us, .action = TraceAction::status, .target_row = 2, .transaction_row = 1},
      {.offset = 9us,
       .sender = 3,
       .recipient = 99,
       .amount = 1,
       .action = TraceAction::invalid_signature,
       .transaction_row = 5}};
  EXPECT_EQ(rows.value(), expected);
}

TEST(TraceFile, IgnoresByteOrderMarkLineEndingsQuotesAndBlankLines) {
  const auto clean_rows = parse_trace_text(trace_header + "0,1,2,30,submit\n5,2,3,40,submit_after:0\n").value();
  EXPECT_EQ(parse_trace_text("\xEF\xBB\xBF\"offset_us\",sender,recipient,amount,action\r\n\r\n"
                             "0,\"1\", 2 ,30,submit\r\n  \r\n\n5,2,3,40,\"submit_after:0\"")
                .value(),
            clean_rows);
}

TEST(TraceFile, RefusesABadRowWithItsLineNumber) {
  const std::vector<std::pair<std::string, std::string>> cases{
      {"1,1,2,3", "action must be"},
      {"1,1,2,3,submit,x", "field 6 has the value"},
      {"-1,1,2,3,submit", "offset_us must be an integer"},
      {"1,10,2,3,submit", "sender 10 is not one of the 10 wallets"},
      {"1,1,4294967296,3,submit", "recipient must be an integer"},
      {"1,1,2,1.5,submit", "amount must be an integer"},
      {"1,1,2,9223372036854775808,submit", "amount must be an integer"},
      {"1,1,2,0,submit", "amount must be positive"},
      {"1,1,2,3,pay", "action must be"},
      {"1,1,2,3,submit:0", "action must be"},
      {"1,1,2,3,resubmit", "action must be"},
      {"1,1,2,3,status:x", "ROW must be an integer"},
      {"1,1,2,3,resubmit:2", "row 2 names row 2"},
      {"1,2,2,3,conflict:0", "conflict has the sender 2"},
      {"1,1,2,3,submit_after:1", "submit_after names row 1"},
      {"1,1,2,3,sub\"mit", "action must be"},
      {"1,1,2,3,\"submit", "quoted field is not terminated"},
  };
  const std::string prefix = trace_header + "0,1,2,3,submit\n\n0,1,2,3,invalid_signature\n";
  for (const auto& [line, message] : cases) {
    const auto rows = parse_trace_text(prefix + line);
    ASSERT_FALSE(rows) << line;
    EXPECT_THAT(rows.error().message, testing::HasSubstr("line 5: " + message));
  }
}

TEST(TraceFile, RefusesAMissingFileOrHeader) {
  EXPECT_EQ(read_trace_file(testing::TempDir() + "absent/trace.csv", 1).error().code, ErrorCode("file_unreadable"));
  EXPECT_EQ(read_trace_file(testing::TempDir(), 1).error().code, ErrorCode("file_unreadable"));
  for (const char* text : {"", "0,1,2,3,submit\n", "offset_us,sender,recipient,amount\n"}) {
    EXPECT_THAT(parse_trace_text(text).error().message, testing::HasSubstr("expected a header with the columns"));
  }
}

}  // namespace
}  // namespace proofledger

#include "net/nonblocking_sink.hpp"

#include <gmock/gmock.h>
#include <spdlog/logger.h>
#include <unistd.h>

#include <array>
#include <atomic>
#include <sstream>
#include <thread>

namespace proofledger {
namespace {

TEST(NonblockingSinkTest, WritesOrCountsEachRecordWhileThePipeIsNotRead) {
  std::array<int, 2> descriptors{};
  ASSERT_EQ(pipe(descriptors.data()), 0);
  spdlog::logger logger("node", create_nonblocking_sink(descriptors[1], 4096));
  logger.set_pattern("%v");
  constexpr size_t record_count = 100'000;
  for (size_t index = 0; index < record_count; ++index) logger.info("record {}", index);

  std::string text;
  std::atomic<bool> has_read_end = false;
  std::thread reader([&] {
    std::array<char, 4096> buffer{};
    while (text.find("end ") == std::string::npos || !text.ends_with('\n')) {
      text.append(buffer.data(), std::max<ssize_t>(read(descriptors[0], buffer.data(), buffer.size()), 0));
    }
    has_read_end = true;
  });
  for (size_t index = record_count; !has_read_end; ++index) {
    logger.info("end {}", index);
    std::this_thread::sleep_for(std::chrono::milliseconds(10));
  }
  reader.join();

  std::istringstream lines(text);
  size_t expected_index = 0;
  for (std::string word, rest; lines >> word; std::getline(lines, rest)) {
    size_t number = 0;
    lines >> number;
    ASSERT_TRUE(word == "dropped" || number == expected_index) << word << number;
    expected_index += word == "dropped" ? number : 1;
  }
  EXPECT_GT(expected_index, record_count);
  EXPECT_THAT(text, testing::HasSubstr("dropped "));
}

}  // namespace
}  // namespace proofledger

#include <gmock/gmock.h>

#include <latch>

#include "net/address.hpp"
#include "net/test_host.hpp"
#include "support/temporary_directory.hpp"

namespace proofledger {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::ThrowsMessage;

class HostTest : public testing::Test {
 protected:
  const TestChain chain;
  const std::unique_ptr<Host> host = Host::create(chain.get_context(), {.network_thread_count = 1}).value();
  const Runtime runtime = host->get_runtime();
};

TEST_F(HostTest, TimerRunsAfterItsDelayAndNeverInsideSchedule) {
  const TimePoint start_time = runtime.scheduler.get_time();
  std::vector<int> order;
  runtime.scheduler.schedule(20ms, [&] {
    order.push_back(2);
    host->stop();
  });
  runtime.scheduler.schedule(0ms, [&] { order.push_back(1); });
  order.push_back(0);
  host->run();
  EXPECT_THAT(order, ElementsAre(0, 1, 2));
  EXPECT_GE(runtime.scheduler.get_time() - start_time, 20ms);
}

TEST_F(HostTest, SingleThreadQueueCompletesInOrderOnTheProtocolThread) {
  JobQueue& queue = runtime.scheduler.create_job_queue("test", 1);
  const auto protocol_thread = std::this_thread::get_id();
  int completed_count = 0;
  for (int index = 0; index < 1000; ++index) {
    run_job(
        queue, [] { return std::this_thread::get_id(); },
        [&, index](std::thread::id worker_thread) {
          EXPECT_NE(worker_thread, protocol_thread);
          EXPECT_EQ(std::this_thread::get_id(), protocol_thread);
          EXPECT_EQ(index, completed_count++);
        });
  }
  queue.submit([] {}, [&] { host->stop(); });
  host->run();
  EXPECT_EQ(completed_count, 1000);
}

TEST_F(HostTest, QueueUsesAllItsThreadsAtOnce) {
  JobQueue& queue = runtime.scheduler.create_job_queue("test", 3);
  std::latch started_jobs(3);
  for (int index = 0; index < 3; ++index) queue.submit([&] { started_jobs.arrive_and_wait(); }, [&] { host->stop(); });
  host->run();
  EXPECT_TRUE(started_jobs.try_wait());
}

TEST_F(HostTest, NoJobStartsBeforeRun) {
  std::atomic<bool> has_started = false;
  runtime.scheduler.create_job_queue("test", 1).submit([&] { has_started = true; }, [&] { host->stop(); });
  std::this_thread::sleep_for(200ms);
  EXPECT_FALSE(has_started);
  host->run();
  EXPECT_TRUE(has_started);
}

TEST_F(HostTest, JobExceptionEndsRunAndNoLaterJobStarts) {
  JobQueue& queue = runtime.scheduler.create_job_queue("test", 1);
  queue.submit([] { throw IoError("disk full"); }, [] { ADD_FAILURE(); });
  queue.submit([] { ADD_FAILURE(); }, [] { ADD_FAILURE(); });
  EXPECT_THAT([&] { host->run(); }, ThrowsMessage<IoError>(HasSubstr("disk full")));
}

TEST_F(HostTest, StopFinishesTheRunningJobAndDestroysPendingCallbacks) {
  JobQueue& queue = runtime.scheduler.create_job_queue("test", 1);
  const auto is_finished = std::make_shared<bool>(false);
  const auto stop_and_finish = [this, flag = is_finished.get()] {
    host->stop();
    std::this_thread::sleep_for(20ms);
    *flag = true;
  };
  queue.submit(stop_and_finish, [is_finished] { ADD_FAILURE(); });
  queue.submit([is_finished] {}, [is_finished] { ADD_FAILURE(); });
  runtime.scheduler.schedule(1h, [is_finished] { ADD_FAILURE(); });
  host->run();
  host->post([is_finished] { ADD_FAILURE(); });
  EXPECT_TRUE(*is_finished);
  EXPECT_EQ(is_finished.use_count(), 1);
}

TEST_F(HostTest, BurnerSpendsProcessCpuTime) {
  const std::clock_t start_clock = std::clock();
  runtime.cpu_burner.burn_until(runtime.cpu_burner.get_thread_cpu_time() + 50ms);
  EXPECT_GE(std::clock() - start_clock, CLOCKS_PER_SEC * 49 / 1000);
}

TEST_F(HostTest, StopCancelsABurningJobAndDiscardsItsResult) {
  constexpr Duration cpu_time = 20s;
  runtime.scheduler.create_job_queue("test", 1).submit(
      [&] {
        host->stop();
        runtime.cpu_burner.burn_until(cpu_time);
        EXPECT_LT(runtime.cpu_burner.get_thread_cpu_time(), cpu_time);
      },
      [] { ADD_FAILURE() << "the cancelled job completed"; });
  host->run();
}

TEST_F(HostTest, RandomSourceDoesNotRepeat) {
  EXPECT_NE(runtime.random.draw_uint64(), runtime.random.draw_uint64());
}

TEST(NativeFileSystemTest, WritesReadsRenamesAndRemoves) {
  const TemporaryDirectory root;
  FileSystem& file_system = get_native_file_system();
  const auto directory = root.get_path() / "a" / "b" / "";
  file_system.create_directories(directory);
  const auto file = file_system.open_file(directory / "z", OpenMode::read_write_create);
  file->write_at(2, as_byte_span("hello"));
  file->truncate(6);
  file->sync();
  file_system.open_file(directory / "y", OpenMode::read_write_create);
  file_system.rename_file(directory / "z", directory / "x");
  file_system.sync_directory(directory);
  EXPECT_THAT(file_system.list_directory(directory), ElementsAre("x", "y"));

  Bytes bytes(10);
  bytes.resize(file_system.open_file(directory / "x", OpenMode::read_write_create)->read_at(1, bytes));
  EXPECT_THAT(bytes, ElementsAre(0, 'h', 'e', 'l', 'l'));
  EXPECT_EQ(file->get_size(), 6);
  file_system.remove_file(directory / "x");
  EXPECT_FALSE(file_system.exists(directory / "x"));
}

TEST(NativeFileSystemTest, FailuresNameThePathAndCause) {
  const TemporaryDirectory root;
  FileSystem& file_system = get_native_file_system();
  const auto path = root.get_path() / "missing";
  const auto throws_not_found = ThrowsMessage<IoError>(HasSubstr(path.string() + ": No such file"));
  EXPECT_THAT([&] { file_system.open_file(path, OpenMode::read_only); }, throws_not_found);
  EXPECT_THAT([&] { file_system.list_directory(path); }, throws_not_found);
  EXPECT_THAT([&] { file_system.remove_file(path); }, throws_not_found);
  file_system.open_file(path, OpenMode::read_write_create);
  EXPECT_THROW(file_system.open_file(path, OpenMode::read_only)->write_at(0, as_byte_span("x")), IoError);
}

TEST(AddressTest, ParsesHostAndPort) {
  EXPECT_EQ(parse_host_and_port("node.example:65535").value().port, 65535);
  EXPECT_EQ(parse_host_and_port("[::1]:80").value().host, "::1");
  for (const char* address : {"", "host", ":80", "host:", "host:0", "host:65536", "host:80x", "host:-1"}) {
    EXPECT_EQ(get_error_code(parse_host_and_port(address)), "address_invalid") << address;
  }
}

}  // namespace
}  // namespace proofledger

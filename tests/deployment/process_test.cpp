#include "deployment/process.hpp"

#include <csignal>
#include <thread>

#include "deployment/deployment_fixture.hpp"
#include "files/text_file.hpp"

namespace proofledger {
namespace {

class ProcessTest : public DeploymentTest {
 protected:
  ~ProcessTest() override { std::ignore = stop_processes(children_, 0s); }

  ProcessIdentity spawn_script(const std::string& script) {
    return children_.emplace_back(spawn_process({"/bin/sh", "-c", script}, get_path("log")).value());
  }

  static void wait_until(const std::function<bool()>& condition) {
    while (!condition()) std::this_thread::sleep_for(1ms);
  }

 private:
  std::vector<ProcessIdentity> children_;
};

TEST_F(ProcessTest, ZombieIsStoppedAndItsOutputIsInTheLog) {
  const ProcessIdentity child = spawn_script("echo out; echo error >&2; exit 3");
  wait_until([&] { return get_process_state(child) == ProcessState::stopped; });
  EXPECT_EQ(stop_processes({&child, 1}, 1h).value(), 0);
  EXPECT_EQ(get_error_message(wait_for_exit(child)), "exited with code 3");
  EXPECT_EQ(read_text_file(get_path("log")).value(), "out\nerror\n");
}

TEST_F(ProcessTest, DoesNotSignalAnotherProcessWithTheSamePid) {
  const ProcessIdentity child = spawn_script("exec sleep 600");
  const ProcessIdentity predecessor{child.pid, child.start_token + "0"};
  EXPECT_EQ(stop_processes({&predecessor, 1}, 0s).value(), 0);
  EXPECT_EQ(get_process_state(child), ProcessState::running);
}

TEST_F(ProcessTest, StopsAPausedProcessGracefully) {
  const ProcessIdentity child = spawn_script("trap 'exit 0' TERM; kill -STOP $$; exit 1");
  wait_until([&] { return get_process_state(child) == ProcessState::paused; });
  EXPECT_EQ(stop_processes({&child, 1}, 1h).value(), 1);
  EXPECT_EQ(get_error_message(wait_for_exit(child)), "ok");
}

TEST_F(ProcessTest, KillsAProcessThatIgnoresSigterm) {
  const ProcessIdentity child = spawn_script("trap '' TERM; echo ready; exec sleep 600");
  wait_until([&] { return !read_text_file(get_path("log")).value().empty(); });
  EXPECT_EQ(stop_processes({&child, 1}, 20ms).value(), 1);
  EXPECT_EQ(get_error_message(wait_for_exit(child)), fmt::format("was terminated by signal {}", SIGKILL));
}

TEST_F(ProcessTest, NamesAMissingProgram) {
  EXPECT_THAT(get_error_message(spawn_process({get_path("absent")}, get_path("log"))), testing::HasSubstr("absent"));
}

TEST_F(ProcessTest, ProgramDoesNotStartUnlessTheCallbackReturns) {
  ProcessIdentity child;
  const auto fail_recording = [&](const ProcessIdentity& process) {
    child = process;
    throw std::runtime_error("no record");
  };
  EXPECT_THROW(std::ignore = spawn_process({"/bin/true"}, get_path("log"), fail_recording), std::runtime_error);
  EXPECT_EQ(get_error_message(wait_for_exit(child)), "exited with code 1");
}

}  // namespace
}  // namespace proofledger

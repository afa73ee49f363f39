#pragma once

#include <boost/asio/io_context.hpp>
#include <boost/asio/signal_set.hpp>
#include <csignal>

namespace proofledger {

/// Records SIGINT and SIGTERM, also while a Host shuts down and runs no handler. Asio delivers a signal to each set.
class StopSignalRecorder {
 public:
  StopSignalRecorder() {
    signals_.async_wait([this](boost::system::error_code error, int) { has_signal_ = !error; });
  }

  /// Returns true if a signal has arrived since the construction. Does not block.
  bool poll_signal() {
    context_.poll();
    return has_signal_;
  }

 private:
  boost::asio::io_context context_;
  boost::asio::signal_set signals_{context_, SIGINT, SIGTERM};
  bool has_signal_ = false;
};

}  // namespace proofledger

#pragma once

#include <csignal>
#include <nlohmann/json.hpp>

#include "cluster/child_process.h"

namespace ledger {

/// A `serve` process that keeps its address and arguments across restarts.
class ServeProcess {
 public:
  ServeProcess(std::string executable, Arguments arguments, std::string address)
      : executable_(std::move(executable)), arguments_(std::move(arguments)), address_(std::move(address)) {
    start_process();
  }

  /// Returns once the process listens.
  void start_process() {
    process_.emplace(executable_, join_arguments({"serve", "--listen", address_}, arguments_));
    address_ = process_->read_listen_address();
  }
  void kill_process() { process_.reset(); }
  bool is_running() const { return process_.has_value(); }
  nlohmann::json query_statistics() {
    process_->send_signal(SIGUSR1);
    return process_->read_json();
  }

  ChildProcess& get_process() { return *process_; }
  const std::string& get_address() const { return address_; }

 private:
  std::string executable_;
  Arguments arguments_;
  std::string address_;
  std::optional<ChildProcess> process_;
};

}  // namespace ledger

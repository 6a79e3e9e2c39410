#include "replication/testing/simulated_store.h"

#include <algorithm>
#include <map>
#include <set>
#include <string>

#include "replication/store/record_format.h"
#include "replication/store/store_request.h"
#include "replication/testing/fault_generator.h"

namespace crpc::replication::detail {

struct SimulatedStore::State {
  TaskScheduler scheduler;
  FaultGenerator generator;
  StoreFaults faults;
  bool is_available = true;
  StoreId store_id = 0;
  std::set<std::size_t> unreachable_clients;
  WriteObserver write_observer;
  /// Each service's records, by shard index.
  std::map<std::string, std::vector<ShardRecord>, std::less<>> services;
  bool is_read_only = false;
  std::string write_error{};

  Duration draw_delay() { return generator.draw_duration(faults.min_delay, faults.max_delay); }

  bool is_lost(std::size_t client_index, double loss_probability) {
    return !is_available || unreachable_clients.contains(client_index) ||
           generator.draw_event(loss_probability);
  }

  std::vector<ShardRecord> execute_request(const StoreRequest& request) {
    std::vector<ShardRecord>& records = services[request.service];
    if (!request.shard_index) return records;
    auto position = std::ranges::lower_bound(records, *request.shard_index, {}, &ShardRecord::shard_index);
    const bool exists = position != records.end() && position->shard_index == *request.shard_index;
    if (request.replacement && !is_read_only &&
        (exists ? request.expected == *position : !request.expected)) {
      if (exists) {
        *position = *request.replacement;
      } else {
        records.insert(position, *request.replacement);
      }
      if (write_observer) write_observer(*request.replacement);
      return {*request.replacement};
    }
    return exists ? std::vector{*position} : std::vector<ShardRecord>{};
  }
};

class SimulatedStore::Connection final : public RequestStore,
                                         public std::enable_shared_from_this<Connection> {
 public:
  Connection(std::shared_ptr<State> state, std::size_t client_index)
      : state_(std::move(state)), client_index_(client_index) {}

 private:
  struct Exchange {
    std::shared_ptr<State> state;
    std::weak_ptr<Connection> connection;
    std::size_t client_index;
    StoreRequest request;
    ReplyCallback callback;
    StoreReply reply;
  };

  void submit_request(StoreRequest request, ReplyCallback callback) override {
    State& state = *state_;
    if (request.replacement && state.generator.draw_event(state.faults.late_copy_probability)) {
      state.scheduler(state.generator.draw_duration({}, state.faults.max_late_copy_delay),
                      [owner = state_, request] { owner->execute_request(request); });
    }
    auto exchange = std::make_shared<Exchange>(
        Exchange{state_, weak_from_this(), client_index_, std::move(request), std::move(callback)});
    state.scheduler(state.draw_delay(), [exchange] { deliver_request(exchange); });
  }

  static void deliver_request(const std::shared_ptr<Exchange>& exchange) {
    State& state = *exchange->state;
    if (state.is_lost(exchange->client_index, state.faults.request_loss_probability) ||
        (state.is_read_only && exchange->request.replacement)) {
      schedule_timeout(exchange);
      return;
    }
    exchange->reply.records = state.execute_request(exchange->request);
    exchange->reply.store_id = state.store_id;
    exchange->reply.write_error = state.write_error;
    state.scheduler(state.draw_delay(), [exchange] {
      if (exchange->state->is_lost(exchange->client_index, exchange->state->faults.reply_loss_probability)) {
        schedule_timeout(exchange);
      } else {
        run_callback(*exchange);
      }
    });
  }

  static void schedule_timeout(const std::shared_ptr<Exchange>& exchange) {
    exchange->reply = {.error = "the simulated store did not answer"};
    exchange->state->scheduler(exchange->state->faults.timeout, [exchange] { run_callback(*exchange); });
  }

  static void run_callback(Exchange& exchange) {
    if (!exchange.connection.expired()) exchange.callback(std::move(exchange.reply));
  }

  std::shared_ptr<State> state_;
  std::size_t client_index_;
};

SimulatedStore::SimulatedStore(TaskScheduler scheduler, std::uint64_t seed, const StoreFaults& faults)
    : state_(std::make_shared<State>(State{std::move(scheduler), FaultGenerator(seed), faults})) {}

std::shared_ptr<ConfigurationStore> SimulatedStore::connect_client(std::size_t client_index) {
  return std::make_shared<Connection>(state_, client_index);
}

void SimulatedStore::set_faults(const StoreFaults& faults) { state_->faults = faults; }

void SimulatedStore::set_available(bool is_available) { state_->is_available = is_available; }

void SimulatedStore::set_reachable(std::size_t client_index, bool is_reachable) {
  if (is_reachable) {
    state_->unreachable_clients.erase(client_index);
  } else {
    state_->unreachable_clients.insert(client_index);
  }
}

void SimulatedStore::set_read_only(bool is_read_only, std::string write_error) {
  state_->is_read_only = is_read_only;
  state_->write_error = std::move(write_error);
}

void SimulatedStore::set_write_observer(WriteObserver observer) {
  state_->write_observer = std::move(observer);
}

std::vector<ShardRecord> SimulatedStore::get_records(std::string_view service) const {
  return state_->execute_request({std::string(service)});
}

StoreId SimulatedStore::get_store_id() const { return state_->store_id; }

void SimulatedStore::set_records(std::string_view service, std::vector<ShardRecord> records) {
  ++state_->store_id;
  overwrite_records(service, std::move(records));
}

void SimulatedStore::overwrite_records(std::string_view service, std::vector<ShardRecord> records) {
  std::ranges::sort(records, {}, &ShardRecord::shard_index);
  state_->services[std::string(service)] = std::move(records);
}

void SimulatedStore::create_cluster(std::string_view service, const std::vector<ShardAddresses>& shards) {
  std::vector<ShardRecord> records = make_initial_records(state_->generator.draw_integer() | 1, shards);
  for (ShardRecord& record : records) record.store_id = state_->store_id;
  overwrite_records(service, std::move(records));
}

}  // namespace crpc::replication::detail

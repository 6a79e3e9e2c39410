#pragma once

#include <vector>

#include "replication/consensus/process_state.h"

namespace crpc::replication::detail::agreement {

/// The processes that have recently asked for a vote or sent one. An outdated record may lack their
/// addresses.
class RecentPeers {
 public:
  explicit RecentPeers(const ProcessState& process) : process_(process) {}

  void add_peer(const Address& address) {
    std::erase_if(peers_, [&](const Peer& peer) { return peer.address == address || !is_recent(peer); });
    if (peers_.size() < kMaxPeerCount) peers_.push_back({address, process_.now});
  }

  std::vector<Address> list_addresses() const {
    std::vector<Address> addresses;
    for (const Peer& peer : peers_)
      if (is_recent(peer)) addresses.push_back(peer.address);
    return addresses;
  }

 private:
  static constexpr std::size_t kMaxPeerCount = 32;
  static constexpr int kExpiryTimeouts = 20;

  struct Peer {
    Address address;
    RunTime time{};
  };

  bool is_recent(const Peer& peer) const {
    return process_.now - peer.time < kExpiryTimeouts * process_.options.election_timeout;
  }

  const ProcessState& process_;
  std::vector<Peer> peers_;
};

}  // namespace crpc::replication::detail::agreement

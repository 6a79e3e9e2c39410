#pragma once

#include <algorithm>
#include <vector>

#include "replication/consensus/peer_replicator.h"

namespace crpc::replication::detail::agreement {

/// The other processes of a primary's shard, one per address.
class PeerTable {
 public:
  auto begin() { return peers_.begin(); }
  auto end() { return peers_.end(); }
  auto begin() const { return peers_.begin(); }
  auto end() const { return peers_.end(); }

  /// These return null if there is none.
  const PeerReplicator* find_by_id(MemberId id) const {
    const auto peer =
        std::ranges::find(peers_, id, [](const PeerReplicator& each) { return each.get_process().id; });
    return id != 0 && peer != peers_.end() ? &*peer : nullptr;
  }
  const PeerReplicator* find_by_address(const Address& address) const {
    const auto peer = std::ranges::find(
        peers_, address, [](const PeerReplicator& each) { return each.get_process().address; });
    return peer != peers_.end() ? &*peer : nullptr;
  }
  PeerReplicator* find_by_address(const Address& address) {
    return const_cast<PeerReplicator*>(std::as_const(*this).find_by_address(address));
  }

  /// Keeps the progress of the addresses that stay.
  void set_addresses(ProcessState& process, const std::vector<Address>& addresses) {
    std::erase_if(peers_, [&](const PeerReplicator& peer) {
      return std::ranges::count(addresses, peer.get_process().address) == 0;
    });
    for (const Address& address : addresses)
      if (address != process.self.address && find_by_address(address) == nullptr)
        peers_.emplace_back(process, address);
  }

 private:
  std::vector<PeerReplicator> peers_;
};

}  // namespace crpc::replication::detail::agreement

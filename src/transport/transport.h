#pragma once

#include <cstddef>
#include <span>
#include <vector>

#include "crpc/address.h"
#include "crpc/types.h"
#include "wire/gso_batch.h"

namespace crpc::detail {

/// Moves batches of datagrams. No member blocks, and one thread uses it at a time.
class Transport : public DatagramSink {
 public:
  /// Returns a bounded number of batches, valid until release_batches or the next call. An empty result means
  /// that nothing is left to read. A batch may have no bytes, but its `segment_size` is never zero. `now` is
  /// the time just before the call, so an `arrival_time` may be later.
  virtual std::span<const ReceivedBatch> receive_batches(TimePoint now) = 0;

  /// Lets the thread's other transports use the memory of the received batches, which is still in the cache.
  virtual void release_batches() {}

  /// Returns a bounded number of the errors that sends and receives have found since the last call.
  virtual std::vector<PathError> take_path_errors() { return {}; }

  virtual Address get_local_address() const = 0;
  /// Throws Error if this transport can never send to `destination`, such as IPv6 from an IPv4 socket.
  virtual void validate_destination(const Address& /*destination*/) const {}
  /// Returns the main socket, or -1 if there is none.
  virtual int get_file_descriptor() const { return -1; }
  /// Returns a descriptor that is readable when datagrams have arrived at a further source port. It is -1
  /// until the first open_source_port, and constant afterwards.
  virtual int get_source_port_descriptor() const { return -1; }
  /// Returns when to read the further source ports if only get_file_descriptor is watched.
  virtual TimePoint get_source_port_poll_time(TimePoint /*last_poll_time*/) const { return TimePoint::max(); }
  /// For a child process, which then neither uses nor destroys the transport.
  virtual void close_inherited_descriptors() {}
  /// Returns when receive_batches has work that the descriptor does not signal.
  virtual TimePoint get_next_deadline() const { return TimePoint::max(); }
  /// Returns how many payload bytes of full-size datagrams the receive queue holds.
  virtual std::size_t get_receive_capacity() const = 0;
};

}  // namespace crpc::detail

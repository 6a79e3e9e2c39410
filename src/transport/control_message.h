#pragma once

#include <sys/socket.h>

#include <cstddef>
#include <cstring>

namespace crpc::detail {

template <class Value>
Value read_control_value(const cmsghdr* control) {
  Value value{};
  std::memcpy(&value, CMSG_DATA(control), sizeof(value));
  return value;
}

/// Requires CMSG_SPACE(sizeof(Value)) bytes after the `msg_controllen` bytes of `message.msg_control`.
template <class Value>
void append_control_value(msghdr& message, int level, int type, const Value& value) {
  const cmsghdr header{.cmsg_len = CMSG_LEN(sizeof(Value)), .cmsg_level = level, .cmsg_type = type};
  std::byte* output = static_cast<std::byte*>(message.msg_control) + message.msg_controllen;
  std::memset(output, 0, CMSG_SPACE(sizeof(Value)));
  std::memcpy(output, &header, sizeof(header));
  std::memcpy(output + CMSG_LEN(0), &value, sizeof(value));
  message.msg_controllen += CMSG_SPACE(sizeof(Value));
}

}  // namespace crpc::detail

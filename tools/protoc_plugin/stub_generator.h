#pragma once

#include <google/protobuf/descriptor.h>

#include <string>
#include <vector>

namespace crpc_plugin {

/// Returns the header with the stubs of `file`. Throws crpc::Error for a service that cannot be generated.
std::string generate_header(const google::protobuf::FileDescriptor& file);

}  // namespace crpc_plugin

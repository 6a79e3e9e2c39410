#pragma once

#include <string>
#include <string_view>

#include "crpc/statistics.h"

namespace crpc::detail {

/// These two return one metric without labels, for the layers above the core. They add the prefix "crpc_" and
/// the suffix of its type to `name`.
std::string format_prometheus_number(const std::string& name, std::string_view type,
                                     std::string_view description, std::uint64_t value);
std::string format_prometheus_histogram(const std::string& name, std::string_view description,
                                        const LatencyHistogram& histogram);

}  // namespace crpc::detail

#pragma once

#include <string_view>

#include "simulation/control/simulator/scenario.h"

namespace crpc::testing {

/// Returns fixed scenarios that an earlier version of the control code failed.
std::vector<Scenario> list_named_scenarios(std::uint64_t seed);
/// Throws Error on an unknown name.
Scenario get_named_scenario(std::string_view name, std::uint64_t seed);

}  // namespace crpc::testing

#pragma once

#include <string_view>

#include "simulation/control/simulator/scenario.h"

namespace crpc::testing {

std::vector<std::string> list_family_names();
/// The same `family_name` and `seed` give the same scenario. Throws Error on an unknown name.
Scenario draw_scenario(std::string_view family_name, std::uint64_t seed);

}  // namespace crpc::testing

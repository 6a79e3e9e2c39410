#pragma once

#include "simulation/control/simulator/score.h"

namespace crpc::testing {

struct ScoredScenario {
  Scenario scenario;
  Score score;
};

/// Returns the highest-ranked goal that `result` misses.
std::optional<Goal> find_missed_goal(const ScoredScenario& result);

/// Prints a line for each of `results`, and with `is_verbose` a second one that describes its scenario.
void print_results(const std::vector<ScoredScenario>& results, bool is_verbose);
/// Prints a line for each scenario name and each goal that it has a target for.
void print_summary(const std::vector<ScoredScenario>& results);
/// Returns a tracer that prints a line per `interval`.
Tracer make_printing_tracer(const Scenario& scenario, Duration interval);

}  // namespace crpc::testing

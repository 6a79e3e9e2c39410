#pragma once

#include <string>

/// Each function starts an echo server, calls it with `request` and returns the response.
std::string call_over_loopback(const std::string& request);
std::string call_in_simulation(const std::string& request);

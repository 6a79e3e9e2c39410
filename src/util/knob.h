#pragma once
#include <cstdlib>
// Reads a variant of an experiment from the environment.
#define KNOB(name, fallback) ([] { static const long value = std::getenv(name) ? std::atol(std::getenv(name)) : (fallback); return value; }())

#include <iostream>

#include "echo.h"

int main() {
  const std::string responses = call_over_loopback("loopback") + " " + call_in_simulation("simulation");
  std::cout << "responses: " << responses << '\n';
  return responses == "loopback simulation" ? 0 : 1;
}

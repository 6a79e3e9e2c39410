// Prints its address, and serves the test service until standard input ends.

#include <iostream>
#include <limits>

#include "test_service.h"

int main(int argc, char** argv) {
  if (argc != 4) {
    std::cerr << "usage: " << argv[0] << " IP:PORT KEY_FILE FAULTS\n";
    return 2;
  }
  crpc::Server server({.listen = argv[1],
                       .credentials = crpc::Credentials::load_file(argv[2]),
                       .faults = crpc::FaultOptions::parse(argv[3]),
                       .service_name = "test/1"});
  test_service::register_methods(server);
  std::cout << server.get_local_address().to_string() << std::endl;
  std::cin.tie(nullptr);
  server.start();
  std::cin.ignore(std::numeric_limits<std::streamsize>::max());
}

cmake_minimum_required(VERSION 3.24)
project(crpc VERSION 0.1.0 DESCRIPTION "At-most-once RPC over UDP for datacenters" LANGUAGES CXX)

option(CRPC_BUILD_PROGRAMS "Build crpc-ledger, the crpc tool, examples and benchmarks" ${PROJECT_IS_TOP_LEVEL})
option(CRPC_BUILD_TESTS "Build the tests" ${PROJECT_IS_TOP_LEVEL})

if(PROJECT_IS_TOP_LEVEL AND NOT CMAKE_BUILD_TYPE)
  set(CMAKE_BUILD_TYPE Release CACHE STRING "Build type" FORCE)
endif()

list(APPEND CMAKE_MODULE_PATH ${PROJECT_SOURCE_DIR}/cmake/modules)
set(CMAKE_CXX_STANDARD 20)
set(CMAKE_CXX_STANDARD_REQUIRED ON)
set(CMAKE_CXX_EXTENSIONS OFF)
set(CMAKE_EXPORT_COMPILE_COMMANDS ON)
set(CMAKE_RUNTIME_OUTPUT_DIRECTORY ${PROJECT_BINARY_DIR}/bin)
# The archives can be linked into a shared library, and their functions can still be inlined.
set(CMAKE_POSITION_INDEPENDENT_CODE ON)
add_compile_options(-fno-semantic-interposition)
# Options structs are meant for designated initializers that omit fields.
add_compile_options(-Wall -Wextra -Wno-missing-field-initializers)
if(CMAKE_CXX_COMPILER_ID STREQUAL "GNU" AND CMAKE_CXX_COMPILER_VERSION VERSION_LESS 13)
  add_compile_options(-Wno-restrict)  # GCC 12 reports an impossible overlap inside std::string.
endif()

add_subdirectory(src)

if(CRPC_BUILD_TESTS)
  enable_testing()
endif()
if(CRPC_BUILD_PROGRAMS)
  find_package(CLI11 REQUIRED)
  find_package(nlohmann_json REQUIRED)
  add_subdirectory(apps/ledger)
  add_subdirectory(tools/crpc)
  add_subdirectory(examples)
  add_subdirectory(bench)
endif()
if(CRPC_BUILD_TESTS)
  add_subdirectory(tests)
endif()
if(PROJECT_IS_TOP_LEVEL)
  include(cmake/packaging.cmake)
endif()

if(NOT CRPC_BUILD_PROGRAMS)
  return()
endif()
find_package(Python3 3.10 REQUIRED COMPONENTS Interpreter)

foreach(suite IN ITEMS account fleet peers runner)
  add_test(NAME bench.${suite} COMMAND Python3::Interpreter -B ${CMAKE_CURRENT_SOURCE_DIR}/${suite}_test.py)
  set_tests_properties(bench.${suite} PROPERTIES ENVIRONMENT
    "CRPC_BIN_DIRECTORY=${CMAKE_RUNTIME_OUTPUT_DIRECTORY};PYTHONPATH=${PROJECT_SOURCE_DIR}/bench:${PROJECT_SOURCE_DIR}/bench/fleet")
endforeach()

add_library(bindings_test_service STATIC test_service.cc)
target_link_libraries(bindings_test_service PUBLIC crpc::crpc)

add_executable(bindings_test_server test_server.cc)
target_link_libraries(bindings_test_server PRIVATE bindings_test_service)

add_executable(bindings_test_replica test_replica.cc)
target_link_libraries(bindings_test_replica PRIVATE crpc::replication)
add_dependencies(bindings_test_server bindings_test_replica)  # The Python tests find it beside the server.

crpc_add_test(bindings_test crpc::c crpc::replication bindings_test_service)

# It loads the library itself, so it must not link it.
add_executable(bindings_unload_test unload/unload_test.cc)
target_include_directories(bindings_unload_test PRIVATE ${PROJECT_SOURCE_DIR}/include)
target_compile_definitions(bindings_unload_test PRIVATE CRPC_C_LIBRARY_PATH="$<TARGET_FILE:crpc_c>")
target_link_libraries(bindings_unload_test PRIVATE GTest::gtest_main ${CMAKE_DL_LIBS})
add_dependencies(bindings_unload_test crpc_c)
add_test(NAME bindings_unload_test COMMAND bindings_unload_test)

if(CRPC_BUILD_PYTHON)
  add_test(NAME python COMMAND Python::Interpreter -B -m pytest -p no:cacheprovider ${CMAKE_CURRENT_SOURCE_DIR}/python)
  set_tests_properties(python PROPERTIES ENVIRONMENT
    "PYTHONPATH=${PROJECT_BINARY_DIR}/python;CRPC_TEST_SERVER=$<TARGET_FILE:bindings_test_server>"
    ENVIRONMENT_MODIFICATION PATH=path_list_prepend:${PROJECT_BINARY_DIR}/python)
endif()

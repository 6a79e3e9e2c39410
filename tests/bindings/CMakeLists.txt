add_library(bindings_test_service STATIC test_service.cc)
target_link_libraries(bindings_test_service PUBLIC crpc::crpc)

add_executable(bindings_test_server test_server.cc)
target_link_libraries(bindings_test_server PRIVATE bindings_test_service)

crpc_add_test(bindings_test crpc::c bindings_test_service)

if(CRPC_BUILD_PYTHON)
  add_test(NAME python COMMAND Python::Interpreter -B -m pytest -p no:cacheprovider ${CMAKE_CURRENT_SOURCE_DIR}/python)
  set_tests_properties(python PROPERTIES ENVIRONMENT
    "PYTHONPATH=${PROJECT_BINARY_DIR}/python;CRPC_TEST_SERVER=$<TARGET_FILE:bindings_test_server>"
    ENVIRONMENT_MODIFICATION PATH=path_list_prepend:${PROJECT_BINARY_DIR}/python)
endif()

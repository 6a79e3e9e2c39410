if(NOT TARGET crpc-example-payments)
  return()
endif()

crpc_add_test(payments_test payments_services crpc::replication_testing)
target_compile_definitions(payments_test PRIVATE PAYMENTS_JOURNALS="${CMAKE_CURRENT_SOURCE_DIR}/journals/")
if(CMAKE_CXX_FLAGS MATCHES "-fsanitize")
  target_compile_definitions(payments_test PRIVATE PAYMENTS_HAS_SANITIZER)
endif()

find_package(Python3 REQUIRED)
add_test(NAME example.payments COMMAND Python3::Interpreter ${CMAKE_CURRENT_SOURCE_DIR}/payments_test.py
                                       $<TARGET_FILE:crpc-example-payments> $<TARGET_FILE:crpc_tool>)

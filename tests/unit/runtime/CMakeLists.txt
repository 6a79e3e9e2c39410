crpc_add_test(runtime_test)
# misuse_test.cc makes eventfd fail.
target_link_options(runtime_test PRIVATE LINKER:--wrap=eventfd)

foreach(index 1 2)
  add_library(linked_module_${index} MODULE linked_module.cc)
  target_link_libraries(linked_module_${index} PRIVATE crpc::crpc)
  add_dependencies(runtime_test linked_module_${index})
  target_compile_definitions(runtime_test PRIVATE CRPC_MODULE_PATH_${index}="$<TARGET_FILE:linked_module_${index}>")
endforeach()

add_library(initializer_module MODULE initializer_module.cc)
target_link_libraries(initializer_module PRIVATE crpc::crpc)
add_dependencies(runtime_test initializer_module)
target_compile_definitions(runtime_test PRIVATE CRPC_INITIALIZER_MODULE_PATH="$<TARGET_FILE:initializer_module>")

add_library(crpc_c SHARED call.cc client.cc completion_queue.cc interceptor.cc sharded_session.cc)
add_library(crpc::c ALIAS crpc_c)
target_include_directories(crpc_c PUBLIC $<BUILD_INTERFACE:${PROJECT_SOURCE_DIR}/include>)
target_include_directories(crpc_c PRIVATE ${PROJECT_SOURCE_DIR}/src)  # For ForkDetector.
target_link_libraries(crpc_c PRIVATE crpc::replication fmt::fmt)
target_compile_definitions(crpc_c PRIVATE CRPC_VERSION="${PROJECT_VERSION}")
set(version_script ${CMAKE_CURRENT_SOURCE_DIR}/crpc_c.map)
target_link_options(crpc_c PRIVATE "LINKER:--version-script=${version_script}")
# SOVERSION is the version of the ABI. It changes only when a function is removed or changes its meaning.
set_target_properties(crpc_c PROPERTIES EXPORT_NAME c SOVERSION 1 VERSION 1.1.0 LINK_DEPENDS ${version_script})
if(NOT PROJECT_IS_TOP_LEVEL)
  set_target_properties(crpc_c PROPERTIES EXCLUDE_FROM_ALL ON)
endif()

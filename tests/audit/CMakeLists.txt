if(NOT CRPC_BUILD_PROGRAMS)
  return()
endif()

foreach(name server client checker)
  add_executable(audit-${name} ${name}.cc)
  target_link_libraries(audit-${name} PRIVATE crpc::crpc CLI11::CLI11 fmt::fmt nlohmann_json::nlohmann_json)
endforeach()

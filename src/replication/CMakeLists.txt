file(GLOB_RECURSE sources CONFIGURE_DEPENDS RELATIVE ${CMAKE_CURRENT_SOURCE_DIR} *.cc)

# Builds `sources` as crpc::NAME, which depends on the library `base`.
function(crpc_add_replication_library name base sources)
  add_library(crpc_${name} STATIC ${sources})
  add_library(crpc::${name} ALIAS crpc_${name})
  set_target_properties(crpc_${name} PROPERTIES EXPORT_NAME ${name})
  target_include_directories(crpc_${name} PRIVATE ${PROJECT_SOURCE_DIR}/src)
  target_link_libraries(crpc_${name} PUBLIC ${base} PRIVATE fmt::fmt $<BUILD_INTERFACE:Boost::headers>)
endfunction()

set(replication_sources ${sources})
list(FILTER replication_sources EXCLUDE REGEX "^(etcd|testing)/")
crpc_add_replication_library(replication crpc "${replication_sources}")
target_link_libraries(crpc_replication PRIVATE ISAL::ISAL OpenSSL::Crypto)

set(testing_sources ${sources})
list(FILTER testing_sources INCLUDE REGEX "^testing/")
crpc_add_replication_library(replication_testing crpc_replication "${testing_sources}")
target_link_libraries(crpc_replication_testing PUBLIC crpc_testing)

if(CRPC_BUILD_ETCD)
  find_package(CURL 7.68 REQUIRED GLOBAL)
  find_package(nlohmann_json REQUIRED GLOBAL)
  set(etcd_sources ${sources})
  list(FILTER etcd_sources INCLUDE REGEX "^etcd/")
  crpc_add_replication_library(etcd crpc_replication "${etcd_sources}")
  target_link_libraries(crpc_etcd PRIVATE CURL::libcurl OpenSSL::Crypto $<BUILD_INTERFACE:nlohmann_json::nlohmann_json>)
endif()

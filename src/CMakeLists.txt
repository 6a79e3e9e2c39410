find_package(Threads REQUIRED GLOBAL)
find_package(fmt REQUIRED GLOBAL)
find_package(Boost REQUIRED GLOBAL)
include(${PROJECT_SOURCE_DIR}/cmake/dependency_versions.cmake)
crpc_check_version(fmt "${fmt_VERSION}")
crpc_check_version(Boost "${Boost_VERSION}")

file(GLOB_RECURSE sources CONFIGURE_DEPENDS
     api/*.cc core/*.cc endpoint/*.cc monitoring/*.cc runtime/*.cc stream/*.cc transport/*.cc util/*.cc wire/*.cc)
add_library(crpc STATIC ${sources})
add_library(crpc::crpc ALIAS crpc)
target_compile_features(crpc PUBLIC cxx_std_20)
target_include_directories(crpc
  PUBLIC $<BUILD_INTERFACE:${PROJECT_SOURCE_DIR}/include>
  PRIVATE ${CMAKE_CURRENT_SOURCE_DIR})
target_link_libraries(crpc PUBLIC Threads::Threads PRIVATE ${CMAKE_DL_LIBS} fmt::fmt $<BUILD_INTERFACE:Boost::headers>)
set_source_files_properties(monitoring/http_endpoint.cc PROPERTIES SKIP_UNITY_BUILD_INCLUSION ON)

add_subdirectory(crypto)
add_subdirectory(testing)
add_subdirectory(replication)

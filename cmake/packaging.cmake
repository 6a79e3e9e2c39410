# Install rules, the CMake and pkg-config packages, and the Debian package.
include(CMakePackageConfigHelpers)
include(GNUInstallDirs)

install(TARGETS crpc crpc_testing crpc_replication crpc_replication_testing EXPORT crpcTargets
        INCLUDES DESTINATION ${CMAKE_INSTALL_INCLUDEDIR})
if(TARGET protoc-gen-crpc)
  install(TARGETS protoc-gen-crpc EXPORT crpcTargets)
endif()
install(DIRECTORY include/crpc TYPE INCLUDE)
install(DIRECTORY deploy/ DESTINATION ${CMAKE_INSTALL_DATADIR}/crpc)
install(FILES LICENSE TYPE DOC RENAME copyright)
foreach(program crpc_tool crpc-ledger)
  if(TARGET ${program})
    install(TARGETS ${program})
  endif()
endforeach()

set(package_directory ${CMAKE_INSTALL_LIBDIR}/cmake/crpc)
configure_package_config_file(cmake/crpcConfig.cmake.in package/crpcConfig.cmake
                              INSTALL_DESTINATION ${package_directory})
write_basic_package_version_file(package/crpcConfigVersion.cmake COMPATIBILITY SameMajorVersion)
install(EXPORT crpcTargets NAMESPACE crpc:: DESTINATION ${package_directory})
install(DIRECTORY ${PROJECT_BINARY_DIR}/package/ cmake/modules DESTINATION ${package_directory})

# The C API has a package of its own, which needs neither a C++ compiler nor the dependencies' headers.
install(TARGETS crpc_c EXPORT crpc-cConfig INCLUDES DESTINATION ${CMAKE_INSTALL_INCLUDEDIR})
install(EXPORT crpc-cConfig NAMESPACE crpc:: DESTINATION ${package_directory}-c)
install(FILES ${PROJECT_BINARY_DIR}/package/crpcConfigVersion.cmake DESTINATION ${package_directory}-c
        RENAME crpc-cConfigVersion.cmake)

# Paths relative to the .pc files keep the installed tree relocatable.
file(RELATIVE_PATH pkg_config_includedir ${CMAKE_INSTALL_FULL_LIBDIR}/pkgconfig ${CMAKE_INSTALL_FULL_INCLUDEDIR})
set(CPACK_DEBIAN_PACKAGE_DEPENDS "libfmt-dev, libisal-dev, libssl-dev")
if(CRPC_USE_IPSEC_MB)
  cmake_path(GET IPSecMB_LIBRARY PARENT_PATH ipsec_mb_directory)
  set(pkg_config_ipsec_mb_flags "-L${ipsec_mb_directory} -lIPSec_MB")
  string(APPEND CPACK_DEBIAN_PACKAGE_DEPENDS ", libipsec-mb-dev")
endif()
set(pkg_config_packages crpc crpc-c crpc-testing crpc-replication crpc-replication-testing)
# A separate export, so that only the users of crpc::etcd need libcurl.
if(TARGET crpc_etcd)
  install(TARGETS crpc_etcd EXPORT crpcEtcdTargets)
  install(EXPORT crpcEtcdTargets NAMESPACE crpc:: DESTINATION ${package_directory})
  list(APPEND pkg_config_packages crpc-etcd)
  set(CPACK_DEBIAN_PACKAGE_SUGGESTS "libcurl4-openssl-dev")
endif()
foreach(package IN LISTS pkg_config_packages)
  configure_file(cmake/${package}.pc.in pkgconfig/${package}.pc @ONLY)
endforeach()
install(DIRECTORY ${PROJECT_BINARY_DIR}/pkgconfig TYPE LIB)

set(CPACK_GENERATOR DEB)
set(CPACK_PACKAGE_CONTACT "The crpc authors")
set(CPACK_STRIP_FILES ON)
set(CPACK_DEBIAN_FILE_NAME DEB-DEFAULT)
set(CPACK_DEBIAN_PACKAGE_DESCRIPTION "C++ and C libraries, headers, the crpc tool and the crpc-ledger service.")
set(CPACK_DEBIAN_PACKAGE_SHLIBDEPS ON)
include(CPack)

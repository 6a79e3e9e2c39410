# For each dependency of the library: the oldest accepted version, and the newest accepted major version.
# tests/process/dependencies/run builds with both ends.
set(CRPC_VERSIONS_OpenSSL 3.0.0 4)
set(CRPC_VERSIONS_fmt 8.1.1 12)
set(CRPC_VERSIONS_ISA-L 2.30.0 2)
set(CRPC_VERSIONS_Boost 1.74.0 1)
set(CRPC_VERSIONS_intel-ipsec-mb 1.2.0 3)

# Stops the configuration unless `version` of `name` is accepted. A further argument extends the message.
function(crpc_check_version name version)
  list(GET CRPC_VERSIONS_${name} 0 oldest_version)
  list(GET CRPC_VERSIONS_${name} 1 newest_major_version)
  math(EXPR refused_major_version "${newest_major_version} + 1")
  if(version VERSION_LESS oldest_version OR version VERSION_GREATER_EQUAL refused_major_version)
    message(FATAL_ERROR "Found ${name} ${version}, but crpc supports ${name} ${oldest_version} to "
                        "${newest_major_version}.x. ${ARGN}")
  endif()
endfunction()

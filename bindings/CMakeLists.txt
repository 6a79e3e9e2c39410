include_directories(.)  # For common/.

add_subdirectory(c)
if(CRPC_BUILD_PYTHON)
  add_subdirectory(python)
endif()

include(FindPackageHandleStandardArgs)

# The body of a find module: defines `package`::`package` for a library that ships no CMake package.
# `package`_VERSION joins the numbers in the macros of `header` whose names match `version_pattern`.
macro(crpc_import_library package header library version_pattern)
  find_path(${package}_INCLUDE_DIR ${header})
  find_library(${package}_LIBRARY ${library})
  if(EXISTS "${${package}_INCLUDE_DIR}/${header}")
    file(STRINGS "${${package}_INCLUDE_DIR}/${header}" ${package}_VERSION REGEX "^#define ${version_pattern} ")
    string(REGEX MATCHALL "[0-9]+" ${package}_VERSION "${${package}_VERSION}")
    list(JOIN ${package}_VERSION "." ${package}_VERSION)
  endif()
  find_package_handle_standard_args(${package} REQUIRED_VARS ${package}_LIBRARY ${package}_INCLUDE_DIR)
  if(${package}_FOUND AND NOT TARGET ${package}::${package})
    add_library(${package}::${package} UNKNOWN IMPORTED)
    set_target_properties(${package}::${package} PROPERTIES
      IMPORTED_LOCATION "${${package}_LIBRARY}"
      INTERFACE_INCLUDE_DIRECTORIES "${${package}_INCLUDE_DIR}")
  endif()
endmacro()

# Configures the library with mock headers of an unsupported version, and expects an error that names it.
function(add_refused_version_test name version package header)
  set(directory ${CMAKE_CURRENT_BINARY_DIR}/${name}-${version})
  list(JOIN ARGN "\n" header_text)
  file(WRITE ${directory}/${header} "${header_text}\n")
  add_test(NAME dependencies.refuses_${name}_${version}
           COMMAND ${CMAKE_COMMAND} -S ${PROJECT_SOURCE_DIR} -B ${directory}/build -G ${CMAKE_GENERATOR}
                   -DCMAKE_CXX_COMPILER=${CMAKE_CXX_COMPILER} -DCRPC_BUILD_PROGRAMS=OFF -DCRPC_BUILD_TESTS=OFF
                   -D${package}_INCLUDE_DIR=${directory} -D${package}_LIBRARY=${directory}/mock.so)
  set_tests_properties(dependencies.refuses_${name}_${version} PROPERTIES
                       PASS_REGULAR_EXPRESSION "CMake Error.*Found ${name} ${version}, but crpc supports")
endfunction()

foreach(version IN ITEMS 1.1.0 4.0.0)
  add_refused_version_test(intel-ipsec-mb ${version} IPSecMB intel-ipsec-mb.h
                           "#define IMB_VERSION_STR \"${version}\"")
endforeach()
add_refused_version_test(ISA-L 2.29.0 ISAL isa-l.h
                         "#define ISAL_MAJOR_VERSION 2" "#define ISAL_MINOR_VERSION 29" "#define ISAL_PATCH_VERSION 0")

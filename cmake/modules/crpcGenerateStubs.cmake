# Prefers protobuf's own package, because CMake's module omits the Abseil libraries that version 22 and later
# need. Debian 12 has only the module. The arguments go to find_package.
function(crpc_find_protobuf)
  if(NOT TARGET protobuf::libprotobuf)
    set(CMAKE_FIND_PACKAGE_PREFER_CONFIG ON)
    find_package(Protobuf ${ARGN})
  endif()
endfunction()

# crpc_generate_stubs(<library> PROTOS <file>... [IMPORT_DIRECTORIES <directory>...])
#
# Creates the static library <library> with the messages (NAME.pb.h) and service stubs (NAME.crpc.h) of each
# NAME.proto. NAME is relative to the first import directory that contains the file. The current source
# directory is the last import directory.
function(crpc_generate_stubs library)
  cmake_parse_arguments(PARSE_ARGV 1 argument "" "" "PROTOS;IMPORT_DIRECTORIES")
  if(argument_UNPARSED_ARGUMENTS OR NOT argument_PROTOS)
    message(FATAL_ERROR "usage: crpc_generate_stubs(<library> PROTOS <file>... [IMPORT_DIRECTORIES <directory>...])")
  endif()
  if(NOT TARGET crpc::protoc-gen-crpc)
    message(FATAL_ERROR "crpc was built without protoc-gen-crpc: install libprotoc-dev and build crpc again")
  endif()
  crpc_find_protobuf(REQUIRED)

  set(import_directories "")
  foreach(directory IN LISTS argument_IMPORT_DIRECTORIES CMAKE_CURRENT_SOURCE_DIR)
    get_filename_component(directory "${directory}" ABSOLUTE)
    list(APPEND import_directories "${directory}")
  endforeach()
  list(TRANSFORM import_directories PREPEND --proto_path= OUTPUT_VARIABLE import_flags)

  set(output_directory ${CMAKE_CURRENT_BINARY_DIR}/${library}.generated)
  set(inputs "")
  set(outputs "")
  foreach(input IN LISTS argument_PROTOS)
    get_filename_component(input "${input}" ABSOLUTE)
    set(name "")
    foreach(directory IN LISTS import_directories)
      cmake_path(IS_PREFIX directory "${input}" is_prefix)
      if(is_prefix)
        cmake_path(RELATIVE_PATH input BASE_DIRECTORY "${directory}" OUTPUT_VARIABLE name)
        break()
      endif()
    endforeach()
    if(name STREQUAL "")
      message(FATAL_ERROR "crpc_generate_stubs: ${input} is in none of the import directories ${import_directories}")
    endif()
    cmake_path(REMOVE_EXTENSION name LAST_ONLY)
    list(APPEND inputs "${input}")
    foreach(extension pb.cc pb.h crpc.h)
      list(APPEND outputs "${output_directory}/${name}.${extension}")
    endforeach()
  endforeach()

  add_custom_command(
    OUTPUT ${outputs}
    COMMAND ${CMAKE_COMMAND} -E make_directory ${output_directory}
    COMMAND protobuf::protoc --plugin=protoc-gen-crpc=$<TARGET_FILE:crpc::protoc-gen-crpc>
            --cpp_out=${output_directory} --crpc_out=${output_directory} ${import_flags} ${inputs}
    DEPENDS ${inputs} crpc::protoc-gen-crpc
    COMMENT "Generating the stubs of ${library}"
    VERBATIM)
  add_library(${library} STATIC ${outputs})
  set_target_properties(${library} PROPERTIES UNITY_BUILD OFF)  # Each .pb.cc file defines the same static names.
  target_include_directories(${library} SYSTEM PUBLIC $<BUILD_INTERFACE:${output_directory}>)
  target_link_libraries(${library} PUBLIC crpc::crpc protobuf::libprotobuf)
endfunction()

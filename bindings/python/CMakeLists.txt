find_package(Python 3.10 REQUIRED COMPONENTS Interpreter Development.Module GLOBAL)
find_package(pybind11 2.10 CONFIG REQUIRED)

pybind11_add_module(crpc_python NO_EXTRAS native/arguments.cc native/handles.cc native/module.cc
                    native/pending_result.cc)
target_include_directories(crpc_python PRIVATE ${PROJECT_SOURCE_DIR}/src)
target_link_libraries(crpc_python PRIVATE crpc::replication fmt::fmt)
target_compile_definitions(crpc_python PRIVATE CRPC_VERSION="${PROJECT_VERSION}")
# Hides the library's symbols, which could otherwise bind to another copy of crpc in the process.
target_link_options(crpc_python PRIVATE LINKER:--exclude-libs,ALL)

# The build tree has an importable package, made of the extension module and links to the sources.
set(package_directory ${PROJECT_BINARY_DIR}/python/crpc)
set_target_properties(crpc_python PROPERTIES OUTPUT_NAME _native LIBRARY_OUTPUT_DIRECTORY ${package_directory})
file(MAKE_DIRECTORY ${package_directory})
file(GLOB modules CONFIGURE_DEPENDS RELATIVE ${CMAKE_CURRENT_SOURCE_DIR}/crpc crpc/*.py crpc/*.pyi crpc/py.typed)
foreach(module IN LISTS modules)
  file(CREATE_LINK ${CMAKE_CURRENT_SOURCE_DIR}/crpc/${module} ${package_directory}/${module} SYMBOLIC)
endforeach()
file(GENERATE OUTPUT ${PROJECT_BINARY_DIR}/python/protoc-gen-crpc_python
     CONTENT "#!${Python_EXECUTABLE}\nfrom crpc._protoc_plugin import main\nmain()\n"
     FILE_PERMISSIONS OWNER_READ OWNER_WRITE OWNER_EXECUTE GROUP_READ GROUP_EXECUTE WORLD_READ WORLD_EXECUTE)

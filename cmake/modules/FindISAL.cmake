include(${CMAKE_CURRENT_LIST_DIR}/crpcImportLibrary.cmake)
crpc_import_library(ISAL isa-l.h isal "ISAL_(MAJOR|MINOR|PATCH)_VERSION")

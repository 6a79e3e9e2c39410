include(${CMAKE_CURRENT_LIST_DIR}/crpcImportLibrary.cmake)
crpc_import_library(ISAL isa-l/crc.h isal)

include(${CMAKE_CURRENT_LIST_DIR}/crpcImportLibrary.cmake)
crpc_import_library(IPSecMB intel-ipsec-mb.h IPSec_MB "IMB_VERSION_STR")

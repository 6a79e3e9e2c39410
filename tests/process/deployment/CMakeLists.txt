if(TARGET crpc-ledger)
  add_test(NAME deployment COMMAND python3 ${CMAKE_CURRENT_SOURCE_DIR}/deployment_check.py)
  set_tests_properties(deployment PROPERTIES PROCESSORS 2 SKIP_RETURN_CODE 77
                       ENVIRONMENT_MODIFICATION PATH=path_list_prepend:${CMAKE_RUNTIME_OUTPUT_DIRECTORY})
endif()

add_library(crpc_testing STATIC scheduler.cc simulation.cc virtual_network.cc virtual_node.cc
            virtual_receive_queue.cc virtual_service.cc virtual_socket_pool.cc
            virtual_thread.cc virtual_worker.cc)
add_library(crpc::testing ALIAS crpc_testing)
set_target_properties(crpc_testing PROPERTIES EXPORT_NAME testing)
target_include_directories(crpc_testing PRIVATE ${PROJECT_SOURCE_DIR}/src)
target_link_libraries(crpc_testing PUBLIC crpc PRIVATE fmt::fmt)

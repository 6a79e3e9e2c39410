# A project of its own, which uses the installed package.
cmake_minimum_required(VERSION 3.24)
project(call_method LANGUAGES C)

find_package(crpc-c REQUIRED)
add_executable(call_method call_method.c)
target_link_libraries(call_method PRIVATE crpc::c)

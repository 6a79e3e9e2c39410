/* Makes one call, resolves an unknown outcome, and prints the result.
 * Build: cc call_method.c $(pkg-config --cflags --libs crpc-c) -o call_method */

#include <crpc/crpc_c.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>

#define TIMEOUT_NS INT64_C(5000000000)
#define EXIT_USAGE 2
#define EXIT_UNKNOWN_OUTCOME 3

static void exit_on_error(crpc_error* error, int exit_status) {
  if (error == NULL) return;
  fprintf(stderr, "error: %s\n", crpc_error_get_message(error));
  crpc_error_destroy(error);
  exit(exit_status);
}

static crpc_result* call_and_resolve(crpc_session* session, uint16_t method, const char* request) {
  crpc_call_options* options;
  exit_on_error(crpc_call_options_create(&options), EXIT_FAILURE);
  crpc_call_options_set_timeout_ns(options, TIMEOUT_NS);
  crpc_result* result;
  exit_on_error(crpc_session_call_blocking(session, method, request, strlen(request), options, &result),
                EXIT_FAILURE);
  crpc_call_options_destroy(options);
  if (crpc_result_get_execution(result) != CRPC_EXECUTION_UNKNOWN) return result;

  /* The handler may have run, so the call must not be repeated. The server can still say whether it did. */
  crpc_result* resolution;
  exit_on_error(crpc_result_wait_for_resolution(result, TIMEOUT_NS, &resolution), EXIT_UNKNOWN_OUTCOME);
  crpc_result_destroy(result);
  return resolution;
}

/* Returns the exit status. */
static int print_result(const crpc_result* result) {
  const crpc_status status = crpc_result_get_status(result);
  const crpc_execution execution = crpc_result_get_execution(result);
  size_t response_size;
  const void* response = crpc_result_get_response(result, &response_size);
  printf("%s, %s: ", crpc_status_get_name(status), crpc_execution_get_name(execution));
  fwrite(response, 1, response_size, stdout);
  puts(crpc_result_get_error_message(result));
  if (execution == CRPC_EXECUTION_UNKNOWN) return EXIT_UNKNOWN_OUTCOME;
  return status == CRPC_STATUS_OK ? EXIT_SUCCESS : EXIT_FAILURE;
}

int main(int argc, char** argv) {
  char* method_end = NULL;
  const long method = argc == 6 ? strtol(argv[4], &method_end, 10) : -1;
  if (method < 0 || method > UINT16_MAX || method_end == argv[4] || *method_end != '\0') {
    fprintf(stderr, "usage: %s KEY_FILE HOST:PORT SERVICE METHOD REQUEST\nMETHOD is from 0 to 65535\n",
            argv[0]);
    return EXIT_USAGE;
  }

  crpc_credentials* credentials;
  crpc_client* client;
  crpc_session_options* session_options;
  crpc_session* session;
  exit_on_error(crpc_credentials_load_file(argv[1], &credentials), EXIT_FAILURE);
  exit_on_error(crpc_client_create(credentials, NULL, &client), EXIT_FAILURE);
  crpc_credentials_destroy(credentials);
  exit_on_error(crpc_session_options_create(&session_options), EXIT_FAILURE);
  exit_on_error(crpc_session_options_set_service_name(session_options, argv[3]), EXIT_FAILURE);
  exit_on_error(crpc_client_open_session(client, argv[2], session_options, &session), EXIT_FAILURE);
  crpc_session_options_destroy(session_options);

  crpc_result* result = call_and_resolve(session, (uint16_t)method, argv[5]);
  const int exit_status = print_result(result);
  crpc_result_destroy(result);
  crpc_session_destroy(session);
  crpc_client_destroy(client);
  return exit_status;
}

/* As debit.cc, through the C API. */

#include <crpc/crpc_c.h>
#include <stdio.h>
#include <stdlib.h>

static void exit_on_error(crpc_error* error) {
  if (error == NULL) return;
  fprintf(stderr, "error: %s\n", crpc_error_get_message(error));
  exit(EXIT_FAILURE);
}

static void print_result(const crpc_result* result, void* user_data) {
  size_t size;
  const char* balance = crpc_result_get_response(result, &size);
  fprintf(user_data, "%s %.*s\n", crpc_status_get_name(crpc_result_get_status(result)), (int)size, balance);
  fflush(user_data);
}

int main(int argc, char** argv) {
  if (argc != 3) return EXIT_FAILURE;
  crpc_credentials* credentials;
  crpc_client* client;
  crpc_sharded_session* accounts;
  crpc_call_options* options;
  exit_on_error(crpc_credentials_load_file(argv[1], &credentials));
  exit_on_error(crpc_client_create(credentials, NULL, &client));
  exit_on_error(crpc_client_open_sharded_session(client, argv[2], "account", NULL, &accounts));
  exit_on_error(crpc_call_options_create(&options));
  crpc_call_options_set_timeout_ns(options, INT64_C(60000000000));
  for (char line[16]; fgets(line, sizeof(line), stdin) != NULL;) {
    exit_on_error(crpc_session_call(crpc_sharded_session_get_shard(accounts, 0), 1, "", 0, options,
                                    print_result, NULL, stdout, NULL));
  }
  crpc_call_options_destroy(options);
  crpc_sharded_session_destroy(accounts);
  crpc_client_destroy(client);
  crpc_credentials_destroy(credentials);
  return EXIT_SUCCESS;
}

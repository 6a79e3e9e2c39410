/* The C API of the crpc client (docs/c.md). It needs C99 and links with -lcrpc_c.
 *
 * A function that can fail returns NULL, or a crpc_error that the caller destroys; its output parameter is
 * then NULL or 0. Such a function reports a NULL argument as an error. The destroy functions ignore NULL, and
 * the others require valid arguments. Text and bytes are copied before a function returns.
 *
 * Clients, sessions and server names are thread-safe. Any other object may be read by several threads at
 * once. No function is a cancellation point. */

#ifndef CRPC_CRPC_C_H
#define CRPC_CRPC_C_H

/* NOLINTBEGIN(modernize-*,readability-identifier-naming): this header follows the conventions of C. */

#include <stdbool.h>
#include <stddef.h>
#include <stdint.h>

#ifdef __cplusplus
extern "C" {
#endif

/* Marks an error that the caller must check: otherwise a call that was never submitted, or an option that was
 * not set, would look like a success. */
#if defined(__GNUC__)
#define CRPC_NODISCARD __attribute__((warn_unused_result))
#else
#define CRPC_NODISCARD
#endif

typedef struct crpc_error crpc_error;
typedef struct crpc_credentials crpc_credentials;
typedef struct crpc_client_options crpc_client_options;
typedef struct crpc_client crpc_client;
typedef struct crpc_mutable_server_name crpc_mutable_server_name;
typedef struct crpc_session_options crpc_session_options;
typedef struct crpc_session crpc_session;
typedef struct crpc_sharded_session crpc_sharded_session;
typedef struct crpc_sharded_opening crpc_sharded_opening;
typedef struct crpc_retry_options crpc_retry_options;
typedef struct crpc_call_options crpc_call_options;
typedef struct crpc_client_call crpc_client_call;
typedef struct crpc_result crpc_result;
typedef struct crpc_completion_queue crpc_completion_queue;

/* How a call completed. A later library may return further values. */
typedef int32_t crpc_status;
enum {
  CRPC_STATUS_OK = 0,
  CRPC_STATUS_TIMEOUT = 1,
  CRPC_STATUS_CANCELLED = 2,
  CRPC_STATUS_QUEUE_FULL = 3,
  CRPC_STATUS_SERVER_OVERLOADED = 4,
  CRPC_STATUS_SERVER_DRAINING = 5,
  CRPC_STATUS_UNAVAILABLE = 6,
  CRPC_STATUS_UNKNOWN_METHOD = 7,
  CRPC_STATUS_REQUEST_TOO_LARGE = 8,
  CRPC_STATUS_RESPONSE_TOO_LARGE = 9,
  CRPC_STATUS_HANDLER_ERROR = 10,
  CRPC_STATUS_SESSION_RESET = 11,
  CRPC_STATUS_SERVER_RESTARTED = 12,
  CRPC_STATUS_CLOSED = 13,
  CRPC_STATUS_AUTHENTICATION_FAILED = 14,
  CRPC_STATUS_INCOMPATIBLE_PEER = 15,
  CRPC_STATUS_WOULD_DEADLOCK = 16,
  CRPC_STATUS_INVALID_MESSAGE = 17,
  CRPC_STATUS_OUTCOME_UNKNOWN = 18,
  CRPC_STATUS_RESOURCE_EXHAUSTED = 19,
  CRPC_STATUS_PERMISSION_DENIED = 20,
  CRPC_STATUS_HANDLER_ABORTED = 21,
  CRPC_STATUS_WRONG_SERVICE = 22,
  CRPC_STATUS_REDIRECTED = 23
};

/* What the client knows about the handler, independently of the status. */
typedef int32_t crpc_execution;
enum {
  CRPC_EXECUTION_EXECUTED = 0,     /* The handler ran, once. */
  CRPC_EXECUTION_NOT_EXECUTED = 1, /* It did not run and never will. The call is safe to issue again. */
  CRPC_EXECUTION_UNKNOWN = 2       /* The call may have taken effect or may still do so, at most once. */
};

/* Orders the large messages of a connection. A call of high priority also does not wait for batching. */
typedef int32_t crpc_priority;
enum { CRPC_PRIORITY_LOW = 0, CRPC_PRIORITY_NORMAL = 1, CRPC_PRIORITY_HIGH = 2 };

/* Where a call spends its time, as in CallTiming of the C++ API. */
typedef int32_t crpc_stage;
enum {
  CRPC_STAGE_QUEUED = 0,
  CRPC_STAGE_PACED = 1,
  CRPC_STAGE_NETWORK = 2,
  CRPC_STAGE_SERVER_QUEUED = 3,
  CRPC_STAGE_HANDLER = 4,
  CRPC_STAGE_RESPONSE_QUEUED = 5,
  CRPC_STAGE_BACKOFF = 6,
  CRPC_STAGE_UNATTRIBUTED = 7
};

typedef int32_t crpc_log_level;
enum { CRPC_LOG_INFO = 0, CRPC_LOG_WARNING = 1, CRPC_LOG_ERROR = 2 };

/* Identifies a call within its session. Never 0. */
typedef uint64_t crpc_call_id;

/* Callbacks run on the client's threads. They must return normally and should not block. `result` and
 * `message` are valid until the callback returns. */
typedef void (*crpc_result_callback)(const crpc_result* result, void* user_data);
typedef void (*crpc_log_callback)(crpc_log_level level, const char* message, void* user_data);
/* Runs once for each call, however often that is retried, on the thread that submits it. `call` is valid
 * until it returns. It returns NULL, or an error that it got from the library. The submitting function then
 * fails with that message, and submits nothing. */
typedef crpc_error* (*crpc_interceptor)(crpc_client_call* call, void* user_data);

/* These return static strings, such as "1.2.3", "server_restarted" and "not_executed". */
const char* crpc_get_version(void);
const char* crpc_status_get_name(crpc_status status);
const char* crpc_execution_get_name(crpc_execution execution);

/* Errors: an invalid argument or a failed set-up. A failed call is not an error; it has a crpc_result. */

const char* crpc_error_get_message(const crpc_error* error);
void crpc_error_destroy(crpc_error* error);

/* Credentials */

CRPC_NODISCARD crpc_error* crpc_credentials_load_file(const char* path, crpc_credentials** credentials);
/* `text` is the content of a key file. */
CRPC_NODISCARD crpc_error* crpc_credentials_parse_text(const char* text, crpc_credentials** credentials);
/* `text` is one key of 64 hexadecimal digits. */
CRPC_NODISCARD crpc_error* crpc_credentials_parse_hex(const char* text, crpc_credentials** credentials);
/* No authentication and no encryption. */
CRPC_NODISCARD crpc_error* crpc_credentials_make_insecure(crpc_credentials** credentials);
void crpc_credentials_destroy(crpc_credentials* credentials);

/* Clients. The options have the defaults and ranges of docs/configuration.md, which crpc_client_create
 * checks. */

CRPC_NODISCARD crpc_error* crpc_client_options_create(crpc_client_options** options);
void crpc_client_options_set_thread_count(crpc_client_options* options, size_t thread_count);
void crpc_client_options_set_max_message_bytes(crpc_client_options* options, size_t max_message_bytes);
void crpc_client_options_set_busy_poll(crpc_client_options* options, bool busy_poll);
void crpc_client_options_set_dscp(crpc_client_options* options, uint32_t dscp);
void crpc_client_options_set_failure_timeout_ns(crpc_client_options* options, int64_t timeout_ns);
/* Without a callback, warnings and errors go to standard error. */
void crpc_client_options_set_log_callback(crpc_client_options* options, crpc_log_callback callback,
                                          void* user_data);
/* `interceptor` may run on several threads at once. NULL removes it. */
CRPC_NODISCARD crpc_error* crpc_client_options_set_interceptor(crpc_client_options* options,
                                                               crpc_interceptor interceptor, void* user_data);
/* For tests: injects faults, such as "loss=0.01", into received datagrams. */
CRPC_NODISCARD crpc_error* crpc_client_options_set_faults(crpc_client_options* options, const char* faults);
void crpc_client_options_destroy(crpc_client_options* options);

/* Opens the sockets and starts the threads. `options` may be NULL. */
CRPC_NODISCARD crpc_error* crpc_client_create(const crpc_credentials* credentials,
                                              const crpc_client_options* options, crpc_client** client);
/* Replaces the keys. It blocks, so it fails inside a callback. */
CRPC_NODISCARD crpc_error* crpc_client_set_credentials(crpc_client* client,
                                                       const crpc_credentials* credentials);
/* Reads one number of the client's statistics, such as "calls_succeeded". */
CRPC_NODISCARD crpc_error* crpc_client_get_statistic(crpc_client* client, const char* name, uint64_t* value);
/* Writes all of them in the Prometheus text format. The caller passes `text` to free. */
CRPC_NODISCARD crpc_error* crpc_client_format_metrics(crpc_client* client, char** text);
/* Writes the table of the latest slow calls, with their stages. The caller passes `text` to free. */
CRPC_NODISCARD crpc_error* crpc_client_format_slow_calls(crpc_client* client, char** text);
/* Completes every call with CRPC_STATUS_CLOSED and closes the connections. Unless it is called from a
 * callback, every callback has returned when it does. Sessions may outlive the client and refuse every call.
 */
void crpc_client_destroy(crpc_client* client);

/* Sessions */

CRPC_NODISCARD crpc_error* crpc_session_options_create(crpc_session_options** options);
void crpc_session_options_set_slot_count(crpc_session_options* options, uint32_t slot_count);
void crpc_session_options_set_credit_count(crpc_session_options* options, uint32_t credit_count);
void crpc_session_options_set_max_queued_calls(crpc_session_options* options, uint32_t max_queued_calls);
void crpc_session_options_set_pin_incarnation(crpc_session_options* options, bool pin_incarnation);
/* With `is_balanced`, each call goes to the address with the fewest outstanding calls. Otherwise the
 * addresses are in order of preference. A pinned or sharded session cannot be balanced. */
void crpc_session_options_set_balanced(crpc_session_options* options, bool is_balanced);
/* A session needs one of the next two. Calls to a server that states another name than `service_name`
 * complete with CRPC_STATUS_WRONG_SERVICE. An unnamed session calls whichever server has its address. */
CRPC_NODISCARD crpc_error* crpc_session_options_set_service_name(crpc_session_options* options,
                                                                 const char* service_name);
void crpc_session_options_set_unnamed(crpc_session_options* options);
void crpc_session_options_destroy(crpc_session_options* options);

/* `server` is "10.0.0.1:7400", "[::1]:7400" or "host:7400". The first call establishes the connection.
 * A host name that does not resolve counts as a server that is down.
 * `options` must have a service name, or be set to unnamed. */
CRPC_NODISCARD crpc_error* crpc_client_open_session(crpc_client* client, const char* server,
                                                    const crpc_session_options* options,
                                                    crpc_session** session);
/* Completes every current and later call of the session with CRPC_STATUS_CLOSED. */
CRPC_NODISCARD crpc_error* crpc_session_close(crpc_session* session);
/* Frees the handle. Calls in progress continue. */
void crpc_session_destroy(crpc_session* session);

/* A list of addresses that the application can replace while sessions use it, as when it promotes a standby.
 * The list is in order of preference. A host name in it is resolved once, which blocks. */

CRPC_NODISCARD crpc_error* crpc_mutable_server_name_create(const char* const* addresses, size_t address_count,
                                                           crpc_mutable_server_name** name);
/* Untransmitted calls go to the first address if that one has changed, or if theirs is no longer listed. */
CRPC_NODISCARD crpc_error* crpc_mutable_server_name_set_addresses(crpc_mutable_server_name* name,
                                                                  const char* const* addresses,
                                                                  size_t address_count);
/* Frees the handle. Its sessions keep the latest list. */
void crpc_mutable_server_name_destroy(crpc_mutable_server_name* name);
/* As crpc_client_open_session. */
CRPC_NODISCARD crpc_error* crpc_client_open_session_to_name(crpc_client* client,
                                                            const crpc_mutable_server_name* name,
                                                            const crpc_session_options* options,
                                                            crpc_session** session);

/* A sharded session has one session for each shard of a replicated service. Each follows its shard's primary,
 * and repeats what a takeover left unexecuted. It is thread-safe. */

/* With 0, the default, opening asks the seeds for the count. With a count it does not wait. */
void crpc_session_options_set_shard_count(crpc_session_options* options, uint32_t shard_count);
/* How long opening waits for a seed's answer. The default is 10 s. */
void crpc_session_options_set_open_timeout_ns(crpc_session_options* options, int64_t open_timeout_ns);
/* `seeds` has addresses of any replicas of `service`, such as "10.0.0.1:7400,10.0.0.2:7400". `options` may be
 * NULL, and needs no service name. Without a shard count it blocks, so it fails inside a callback. */
CRPC_NODISCARD crpc_error* crpc_client_open_sharded_session(crpc_client* client, const char* seeds,
                                                            const char* service,
                                                            const crpc_session_options* options,
                                                            crpc_sharded_session** sharded_session);
uint32_t crpc_sharded_session_get_shard_count(const crpc_sharded_session* sharded_session);
/* The next three return a session that `sharded_session` owns: do not destroy it. The first returns NULL
 * unless `shard_index` is below the count. A key selects the same shard as in C++ and Python. */
crpc_session* crpc_sharded_session_get_shard(crpc_sharded_session* sharded_session, uint32_t shard_index);
crpc_session* crpc_sharded_session_get_shard_for_key(crpc_sharded_session* sharded_session, const void* key,
                                                     size_t key_size);
crpc_session* crpc_sharded_session_get_shard_for_integer_key(crpc_sharded_session* sharded_session,
                                                             uint64_t key);
/* The index of the shard that the two functions above select. `shard_count` is not 0. */
uint32_t crpc_compute_shard_index_for_key(const void* key, size_t key_size, uint32_t shard_count);
uint32_t crpc_compute_shard_index_for_integer_key(uint64_t key, uint32_t shard_count);
/* Frees the handle and its sessions. Calls in progress continue. */
void crpc_sharded_session_destroy(crpc_sharded_session* sharded_session);

/* Retries */

CRPC_NODISCARD crpc_error* crpc_retry_options_create(crpc_retry_options** options);
void crpc_retry_options_set_max_attempts(crpc_retry_options* options, uint32_t max_attempts);
void crpc_retry_options_set_backoff_ns(crpc_retry_options* options, int64_t initial_backoff_ns,
                                       int64_t max_backoff_ns);
void crpc_retry_options_set_budget(crpc_retry_options* options, double budget_ratio, uint32_t budget_burst);
void crpc_retry_options_set_resolution_timeout_ns(crpc_retry_options* options, int64_t resolution_timeout_ns);
/* Marks a method whose second execution is harmless. Its calls are also repeated if the connection ends while
 * the outcome is unknown. `method` is a number, or the result of crpc_derive_method_id. */
CRPC_NODISCARD crpc_error* crpc_retry_options_add_idempotent_method(crpc_retry_options* options,
                                                                    uint64_t method);
void crpc_retry_options_destroy(crpc_retry_options* options);

/* Makes a session that submits its calls to `session`, and repeats one only after CRPC_EXECUTION_NOT_EXECUTED
 * with a transient status. It waits for the resolution of an unknown outcome, so a call can complete up to
 * the resolution timeout after its deadline. Closing it closes `session`. `options` may be NULL. */
CRPC_NODISCARD crpc_error* crpc_make_retrying_session(crpc_session* session,
                                                      const crpc_retry_options* options,
                                                      crpc_session** retrying_session);

/* Calls. One crpc_call_options can serve any number of calls. */

CRPC_NODISCARD crpc_error* crpc_call_options_create(crpc_call_options** options);
/* Counts from submission. A call with neither a timeout nor a deadline times out after 1 s. */
void crpc_call_options_set_timeout_ns(crpc_call_options* options, int64_t timeout_ns);
/* `deadline_ns` is a time of CLOCK_MONOTONIC. If a timeout is set too, the earlier applies. INT64_MAX
 * means no limit; with any other time more than 10 years ahead, a call returns an error. */
void crpc_call_options_set_deadline_ns(crpc_call_options* options, int64_t deadline_ns);
CRPC_NODISCARD crpc_error* crpc_call_options_set_priority(crpc_call_options* options, crpc_priority priority);
/* Enables crpc_result_get_stage_ns. */
void crpc_call_options_set_record_timing(crpc_call_options* options, bool record_timing);
/* While the server is down, the call waits for it, instead of failing at once as CRPC_STATUS_UNAVAILABLE. */
void crpc_call_options_set_wait_for_ready(crpc_call_options* options, bool wait_for_ready);
/* Adds or replaces an entry. `key` has 1 to 255 bytes. The limit for all entries is 1,024 bytes, of which
 * each takes 3 plus its key and value. */
CRPC_NODISCARD crpc_error* crpc_call_options_set_metadata(crpc_call_options* options, const char* key,
                                                          const void* value, size_t value_size);
void crpc_call_options_destroy(crpc_call_options* options);

/* Submits a call and waits for its result, which the caller destroys. `method` is a method's number, or the
 * result of crpc_derive_method_id. After an error, nothing was submitted. Inside a callback the result is
 * CRPC_STATUS_WOULD_DEADLOCK. `options` may be NULL. */
CRPC_NODISCARD crpc_error* crpc_session_call_blocking_by_id(crpc_session* session, uint64_t method,
                                                            const void* request, size_t request_size,
                                                            const crpc_call_options* options,
                                                            crpc_result** result);

/* Submits a call. After an error, nothing was submitted and no callback runs. Otherwise `on_result` runs
 * exactly once, by the deadline; for a call that is refused locally, possibly on the calling thread.
 *
 * If and only if that result has CRPC_EXECUTION_UNKNOWN, `on_resolution` runs once afterwards, with the
 * server's final answer or, if the connection was lost first, with CRPC_EXECUTION_UNKNOWN again.
 *
 * `options`, `on_resolution` and `call_id` may be NULL. The callbacks may run before this function returns,
 * but only after `call_id` is written. */
CRPC_NODISCARD crpc_error* crpc_session_call_by_id(crpc_session* session, uint64_t method,
                                                   const void* request, size_t request_size,
                                                   const crpc_call_options* options,
                                                   crpc_result_callback on_result,
                                                   crpc_result_callback on_resolution, void* user_data,
                                                   crpc_call_id* call_id);

/* The exported functions of these two names take 16 bits, which would truncate an id to another method's
 * number. The macros make a C program call the two above instead. */
CRPC_NODISCARD crpc_error* crpc_session_call_blocking(crpc_session* session, uint16_t method,
                                                      const void* request, size_t request_size,
                                                      const crpc_call_options* options, crpc_result** result);
CRPC_NODISCARD crpc_error* crpc_session_call(crpc_session* session, uint16_t method, const void* request,
                                             size_t request_size, const crpc_call_options* options,
                                             crpc_result_callback on_result,
                                             crpc_result_callback on_resolution, void* user_data,
                                             crpc_call_id* call_id);
#define crpc_session_call_blocking crpc_session_call_blocking_by_id
#define crpc_session_call crpc_session_call_by_id

/* As the two above, for a named method, such as one of generated stubs: "bank.Shard/Debit". */
CRPC_NODISCARD crpc_error* crpc_session_call_blocking_by_name(crpc_session* session, const char* method_name,
                                                              const void* request, size_t request_size,
                                                              const crpc_call_options* options,
                                                              crpc_result** result);
CRPC_NODISCARD crpc_error* crpc_session_call_by_name(crpc_session* session, const char* method_name,
                                                     const void* request, size_t request_size,
                                                     const crpc_call_options* options,
                                                     crpc_result_callback on_result,
                                                     crpc_result_callback on_resolution, void* user_data,
                                                     crpc_call_id* call_id);

/* Completes the call with CRPC_STATUS_CANCELLED, unless it completes otherwise first. */
CRPC_NODISCARD crpc_error* crpc_session_cancel(crpc_session* session, crpc_call_id call_id);

/* The call that an interceptor gets */

/* Returns a method's number, or the result of crpc_derive_method_id. */
uint64_t crpc_client_call_get_method(const crpc_client_call* call);
/* As crpc_call_options_set_metadata and crpc_call_options_set_record_timing, for this call only. */
CRPC_NODISCARD crpc_error* crpc_client_call_set_metadata(crpc_client_call* call, const char* key,
                                                         const void* value, size_t value_size);
void crpc_client_call_enable_timing(crpc_client_call* call);
/* `observer` gets the call's result once, before the caller does, but no resolution. It does not run if the
 * submitting function returns an error. */
CRPC_NODISCARD crpc_error* crpc_client_call_add_completion_observer(crpc_client_call* call,
                                                                    crpc_result_callback observer,
                                                                    void* user_data);

/* Results. A returned pointer is valid as long as `result`. */

crpc_status crpc_result_get_status(const crpc_result* result);
crpc_execution crpc_result_get_execution(const crpc_result* result);
/* Returns the response and writes its size, which is 0 unless the status is CRPC_STATUS_OK. Never NULL. */
const void* crpc_result_get_response(const crpc_result* result, size_t* response_size);
/* Returns the cause of the failure, or "" after success. */
const char* crpc_result_get_error_message(const crpc_result* result);
/* Returns the application's code that the handler failed or refused the call with, or 0. */
uint32_t crpc_result_get_error_code(const crpc_result* result);
/* Returns the address of CRPC_STATUS_REDIRECTED, such as "10.0.0.2:7400", and otherwise "". */
const char* crpc_result_get_redirect_address(const crpc_result* result);
/* Returns 0 for a call that did not record its timing, and for an unknown `stage`. */
int64_t crpc_result_get_stage_ns(const crpc_result* result, crpc_stage stage);
/* Waits for the final outcome of a blocking call, which the caller destroys: after CRPC_EXECUTION_UNKNOWN,
 * what `on_resolution` would receive, and otherwise a copy of `result`. After `timeout_ns` the outcome is
 * CRPC_STATUS_TIMEOUT with CRPC_EXECUTION_UNKNOWN, and the function can be called on `result` again. */
CRPC_NODISCARD crpc_error* crpc_result_wait_for_resolution(const crpc_result* result, int64_t timeout_ns,
                                                           crpc_result** resolution);
/* Makes a result that the caller destroys, such as one that outlives a callback. */
CRPC_NODISCARD crpc_error* crpc_result_copy(const crpc_result* result, crpc_result** copy);
/* Not for the argument of a callback. */
void crpc_result_destroy(crpc_result* result);

/* A completion queue collects results for an event loop, or for a language whose callbacks from C are slow.
 * Any thread may submit to it, and one at a time takes from it. A queue that was inherited through fork is
 * empty and has the descriptor -1, and a submission to it is an error. */

typedef struct crpc_completion {
  uint64_t tag;
  /* True for a call's second completion: the resolution that follows CRPC_EXECUTION_UNKNOWN. */
  bool is_resolution;
  crpc_status status;
  crpc_execution execution;
  const void* response;
  size_t response_size;
  /* May be NULL after a success that did not record its timing. */
  const crpc_result* result;
} crpc_completion;

typedef struct crpc_submission {
  /* If not NULL, nothing was submitted. */
  crpc_error* error;
  crpc_call_id call_id;
} crpc_submission;

CRPC_NODISCARD crpc_error* crpc_completion_queue_create(crpc_completion_queue** queue);
/* Returns a non-blocking eventfd. Once it is readable, read it, and then take completions until none is left.
 */
int crpc_completion_queue_get_descriptor(const crpc_completion_queue* queue);
/* Returns the number of `completions`, which are valid until the next call. It does not wait. */
size_t crpc_completion_queue_take(crpc_completion_queue* queue, const crpc_completion** completions);
/* No call or resolution may be outstanding. */
void crpc_completion_queue_destroy(crpc_completion_queue* queue);

/* Returns the id of a named method, such as "bank.Shard/Debit". A numbered method's id is its number. */
uint64_t crpc_derive_method_id(const char* method_name);
/* As crpc_session_call, but the result goes to `queue` with `tag`. If `resolves` is true, so does the
 * resolution of an unknown outcome. A nonzero `timeout_ns` replaces that of `options`, which may be NULL. */
CRPC_NODISCARD crpc_submission crpc_session_submit(crpc_session* session, uint64_t method,
                                                   const void* request, size_t request_size,
                                                   int64_t timeout_ns, const crpc_call_options* options,
                                                   bool resolves, crpc_completion_queue* queue, uint64_t tag);

/* As crpc_client_open_sharded_session, but it waits for no seed, only for the lookup of host names. Unless it
 * returns an error, `queue` gets exactly one completion with `tag`, also if `client` is destroyed. */
CRPC_NODISCARD crpc_error* crpc_client_start_sharded_opening(crpc_client* client, const char* seeds,
                                                             const char* service,
                                                             const crpc_session_options* options,
                                                             crpc_completion_queue* queue, uint64_t tag,
                                                             crpc_sharded_opening** opening);
/* After that completion, returns the session or the cause of the failure. `client` has started `opening`. */
CRPC_NODISCARD crpc_error* crpc_client_finish_sharded_opening(crpc_client* client,
                                                              const crpc_sharded_opening* opening,
                                                              crpc_sharded_session** sharded_session);
/* Frees the handle. If the opening still waits for a seed, it completes with CRPC_STATUS_CANCELLED. */
void crpc_sharded_opening_destroy(crpc_sharded_opening* opening);

#ifdef __cplusplus
}
#endif

/* NOLINTEND(modernize-*,readability-identifier-naming) */

#endif

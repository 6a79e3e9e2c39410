// Package crpc calls crpc servers and replicated services. Each call runs at most once, and its error says
// whether it ran. All types are safe for concurrent use.
package crpc

// #cgo pkg-config: crpc-c
// #include <stdlib.h>
// #include <crpc/crpc_c.h>
import "C"

import (
	"context"
	"errors"
	"sync"
	"time"
	"unsafe"
)

// ErrClientClosed is the error of a Client's methods after Close.
var ErrClientClosed = errors.New("crpc: the client is closed")

// GetVersion returns the version of the crpc library that the program has loaded, such as "1.2.3".
func GetVersion() string {
	return C.GoString(C.crpc_get_version())
}

// Credentials hold the keys of a client. Create them with LoadKeyFile, ParseKeys or MakeInsecure.
type Credentials struct {
	handle *ownedHandle[C.crpc_credentials]
}

// LoadKeyFile reads a key file, such as one of `crpc keygen`.
func LoadKeyFile(path string) (Credentials, error) {
	return createCredentials(path, func(text *C.char, output **C.crpc_credentials) *C.crpc_error {
		return C.crpc_credentials_load_file(text, output)
	})
}

// ParseKeys takes the content of a key file, as from a secret store.
func ParseKeys(keys string) (Credentials, error) {
	return createCredentials(keys, func(text *C.char, output **C.crpc_credentials) *C.crpc_error {
		return C.crpc_credentials_parse_text(text, output)
	})
}

// MakeInsecure selects no authentication and no encryption.
func MakeInsecure() (Credentials, error) {
	return createCredentials("", func(_ *C.char, output **C.crpc_credentials) *C.crpc_error {
		return C.crpc_credentials_make_insecure(output)
	})
}

func createCredentials(argument string, create func(*C.char, **C.crpc_credentials) *C.crpc_error) (Credentials, error) {
	var handle *C.crpc_credentials
	if err := withCString(argument, func(text *C.char) *C.crpc_error { return create(text, &handle) }); err != nil {
		return Credentials{}, err
	}
	return Credentials{ownHandle(handle, func(handle *C.crpc_credentials) { C.crpc_credentials_destroy(handle) })}, nil
}

// ClientOptions has the options of a Client. A zero value selects the library's default.
type ClientOptions struct {
	// ThreadCount is the number of network threads.
	ThreadCount     uint
	MaxMessageBytes uint
	// BusyPoll lowers the latency, and occupies a core for each thread.
	BusyPoll bool
	DSCP     uint32
	// FailureTimeout is the silence after which a server is down.
	FailureTimeout time.Duration
	// Faults injects faults, such as "loss=0.01", into received datagrams. It is for tests.
	Faults string
	// Interceptor replaces Session.Call for every session of the client.
	Interceptor Interceptor
}

// An Invoker makes the call that an Interceptor got, with further options such as WithMetadata.
type Invoker func(ctx context.Context, options ...CallOption) ([]byte, error)

// An Interceptor runs once for each call, however often that is retried, on the caller's goroutine. It calls
// invoke at most once, because a second call could take effect too, and returns its results.
type Interceptor func(ctx context.Context, method Method, invoke Invoker) ([]byte, error)

// A Client has the sockets and network threads that its sessions share. A process usually needs one.
type Client struct {
	// Guards handle, which is nil after Close. Only Close takes it for writing.
	mutex      sync.RWMutex
	handle     *C.crpc_client
	dispatcher *dispatcher
	sessions   *sessionTable
	closeOnce  sync.Once
	// It is closed when Close begins.
	isClosing chan struct{}
}

// NewClient opens the sockets and starts the threads.
func NewClient(credentials Credentials, options ClientOptions) (*Client, error) {
	var nativeOptions *C.crpc_client_options
	if err := takeError(C.crpc_client_options_create(&nativeOptions)); err != nil {
		return nil, err
	}
	defer C.crpc_client_options_destroy(nativeOptions)
	if options.ThreadCount != 0 {
		C.crpc_client_options_set_thread_count(nativeOptions, C.size_t(options.ThreadCount))
	}
	if options.MaxMessageBytes != 0 {
		C.crpc_client_options_set_max_message_bytes(nativeOptions, C.size_t(options.MaxMessageBytes))
	}
	C.crpc_client_options_set_busy_poll(nativeOptions, C.bool(options.BusyPoll))
	C.crpc_client_options_set_dscp(nativeOptions, C.uint32_t(options.DSCP))
	if options.FailureTimeout != 0 {
		C.crpc_client_options_set_failure_timeout_ns(nativeOptions, C.int64_t(options.FailureTimeout))
	}
	err := withCString(options.Faults, func(faults *C.char) *C.crpc_error {
		return C.crpc_client_options_set_faults(nativeOptions, faults)
	})
	if err != nil {
		return nil, err
	}

	var handle *C.crpc_client
	defer credentials.handle.keepAlive()
	if err := takeError(C.crpc_client_create(credentials.handle.getPointer(), nativeOptions, &handle)); err != nil {
		return nil, err
	}
	dispatcher, err := startDispatcher()
	if err != nil {
		C.crpc_client_destroy(handle)
		return nil, err
	}
	dispatcher.interceptor = options.Interceptor
	return &Client{handle: handle, dispatcher: dispatcher, isClosing: make(chan struct{}),
		sessions: &sessionTable{groups: map[*sessionGroup]struct{}{}}}, nil
}

// Close ends every current and later call with StatusClosed, and each opening with ErrClientClosed. It closes
// the sessions, and releases the threads, sockets and memory.
func (client *Client) Close() {
	client.closeOnce.Do(func() {
		// These come before the lock, whose readers may be waiting for a DNS server.
		close(client.isClosing)
		client.sessions.closeGroups()
		client.mutex.Lock()
		defer client.mutex.Unlock()
		C.crpc_client_destroy(client.handle)
		client.handle = nil
		client.dispatcher.stop()
	})
}

// SetCredentials replaces the keys, as in a rotation. Calls continue on their connections.
func (client *Client) SetCredentials(credentials Credentials) error {
	defer credentials.handle.keepAlive()
	return client.withHandle(func(handle *C.crpc_client) error {
		return takeError(C.crpc_client_set_credentials(handle, credentials.handle.getPointer()))
	})
}

// FormatMetrics returns the client's metrics in the Prometheus text format.
func (client *Client) FormatMetrics() (string, error) {
	return client.formatText(func(handle *C.crpc_client, text **C.char) *C.crpc_error {
		return C.crpc_client_format_metrics(handle, text)
	})
}

// FormatSlowCalls returns a table of the latest calls that took 10 ms or longer, with their stages.
func (client *Client) FormatSlowCalls() (string, error) {
	return client.formatText(func(handle *C.crpc_client, text **C.char) *C.crpc_error {
		return C.crpc_client_format_slow_calls(handle, text)
	})
}

func (client *Client) formatText(format func(*C.crpc_client, **C.char) *C.crpc_error) (string, error) {
	var text *C.char
	err := client.withHandle(func(handle *C.crpc_client) error { return takeError(format(handle, &text)) })
	defer C.free(unsafe.Pointer(text))
	return C.GoString(text), err
}

// GetStatistic returns one number of the client, such as "calls_succeeded" or "retransmissions".
func (client *Client) GetStatistic(name string) (uint64, error) {
	var value C.uint64_t
	err := client.withHandle(func(handle *C.crpc_client) error {
		return withCString(name, func(text *C.char) *C.crpc_error {
			return C.crpc_client_get_statistic(handle, text, &value)
		})
	})
	return uint64(value), err
}

func (client *Client) withHandle(function func(*C.crpc_client) error) error {
	if !client.mutex.TryRLock() {
		return ErrClientClosed
	}
	defer client.mutex.RUnlock()
	if client.handle == nil {
		return ErrClientClosed
	}
	return function(client.handle)
}

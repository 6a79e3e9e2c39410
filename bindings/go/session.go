package crpc

// #include <crpc/crpc_c.h>
import "C"

import (
	"errors"
	"time"
)

var errSessionClosed = errors.New("the session or its client is closed")

// SessionOptions has the options of a Session. A zero value selects the library's default.
type SessionOptions struct {
	// ServiceName is the name that the server must state. It is required unless IsUnnamed is set.
	ServiceName string
	// IsUnnamed accepts whichever server has the address.
	IsUnnamed bool
	// SlotCount limits the calls in flight, and MaxQueuedCalls those that wait for a slot.
	SlotCount      uint32
	CreditCount    uint32
	MaxQueuedCalls uint32
	// PinIncarnation makes every call fail once the server has restarted.
	PinIncarnation bool
	// IsBalanced sends each call to the address with the fewest outstanding calls. Otherwise the addresses are in
	// order of preference. A pinned or sharded session cannot be balanced.
	IsBalanced bool
}

// A Session makes unordered calls to one server or shard.
type Session struct {
	// It is valid while group is open.
	handle *C.crpc_session
	group  *sessionGroup
	// Frees handle if the session becomes unreachable without Close.
	owner      *ownedHandle[C.crpc_session]
	dispatcher *dispatcher
}

// OpenSession returns a session to server, such as "10.0.0.1:7400" or "host:7400". The first call connects.
// A host name that does not resolve counts as a server that is down.
func (client *Client) OpenSession(server string, options SessionOptions) (*Session, error) {
	return client.openSession(options, func(client *C.crpc_client, options *C.crpc_session_options, handle **C.crpc_session) error {
		return withCString(server, func(text *C.char) *C.crpc_error {
			return C.crpc_client_open_session(client, text, options, handle)
		})
	})
}

func (client *Client) openSession(options SessionOptions, open func(*C.crpc_client, *C.crpc_session_options, **C.crpc_session) error) (*Session, error) {
	if options.ServiceName == "" && !options.IsUnnamed {
		return nil, errors.New("crpc: a session needs the ServiceName of its server, or IsUnnamed to accept any server")
	}
	var session *Session
	err := client.withSessionOptions(options, func(nativeClient *C.crpc_client, options *C.crpc_session_options) error {
		var handle *C.crpc_session
		if err := open(nativeClient, options, &handle); err != nil {
			return err
		}
		session = client.ownSession(handle, func() { C.crpc_session_destroy(handle) })
		return nil
	})
	return session, err
}

// Close ends every current and later call of the session with StatusClosed, and frees its memory. A session
// and those from its WithRetries close together.
func (session *Session) Close() error {
	return session.group.closeSessions()
}

// RetryOptions has the options of a retrying session. Every field must be set; docs/configuration.md has the defaults.
type RetryOptions struct {
	// MaxAttempts includes the first attempt.
	MaxAttempts                uint32
	InitialBackoff, MaxBackoff time.Duration
	// Each call adds BudgetRatio tokens, up to BudgetBurst, and each retry takes one.
	BudgetRatio float64
	BudgetBurst uint32
	// ResolutionTimeout is how long a call with an unknown outcome waits for the server's answer, also beyond
	// its deadline.
	ResolutionTimeout time.Duration
}

// WithRetries returns a session that submits its calls to session, and repeats one only if it was NotExecuted
// for a transient reason. A nil options selects the defaults. The sessions of shards already retry.
//
// The calls of idempotentMethods are also repeated if the connection ends while their outcome is Unknown, so
// they can run twice.
func (session *Session) WithRetries(options *RetryOptions, idempotentMethods ...Method) (*Session, error) {
	var native *C.crpc_retry_options
	if err := takeError(C.crpc_retry_options_create(&native)); err != nil {
		return nil, err
	}
	defer C.crpc_retry_options_destroy(native)
	if options != nil {
		C.crpc_retry_options_set_max_attempts(native, C.uint32_t(options.MaxAttempts))
		C.crpc_retry_options_set_backoff_ns(native, C.int64_t(options.InitialBackoff), C.int64_t(options.MaxBackoff))
		C.crpc_retry_options_set_budget(native, C.double(options.BudgetRatio), C.uint32_t(options.BudgetBurst))
		C.crpc_retry_options_set_resolution_timeout_ns(native, C.int64_t(options.ResolutionTimeout))
	}
	for _, method := range idempotentMethods {
		if err := takeError(C.crpc_retry_options_add_idempotent_method(native, C.uint64_t(method))); err != nil {
			return nil, err
		}
	}
	var handle *C.crpc_session
	defer session.keepAlive()
	session.group.mutex.Lock()
	defer session.group.mutex.Unlock()
	if len(session.group.destructors) == 0 {
		return session, nil // It refuses every call.
	}
	if err := takeError(C.crpc_make_retrying_session(session.handle, native, &handle)); err != nil {
		return nil, err
	}
	session.group.destructors[handle] = func() { C.crpc_session_destroy(handle) }
	return makeSession(handle, session.group, session.dispatcher), nil
}

func (client *Client) ownSession(handle *C.crpc_session, destroy func()) *Session {
	return makeSession(handle, client.sessions.addGroup(handle, destroy), client.dispatcher)
}

func makeSession(handle *C.crpc_session, group *sessionGroup, dispatcher *dispatcher) *Session {
	return &Session{handle, group, ownHandle(handle, group.freeSession), dispatcher}
}

func (session *Session) keepAlive() { session.owner.keepAlive() }

func (client *Client) withSessionOptions(options SessionOptions, open func(*C.crpc_client, *C.crpc_session_options) error) error {
	var native *C.crpc_session_options
	if err := takeError(C.crpc_session_options_create(&native)); err != nil {
		return err
	}
	defer C.crpc_session_options_destroy(native)
	C.crpc_session_options_set_slot_count(native, C.uint32_t(options.SlotCount))
	C.crpc_session_options_set_credit_count(native, C.uint32_t(options.CreditCount))
	C.crpc_session_options_set_pin_incarnation(native, C.bool(options.PinIncarnation))
	C.crpc_session_options_set_balanced(native, C.bool(options.IsBalanced))
	if options.MaxQueuedCalls != 0 {
		C.crpc_session_options_set_max_queued_calls(native, C.uint32_t(options.MaxQueuedCalls))
	}
	if options.ServiceName != "" {
		err := withCString(options.ServiceName, func(name *C.char) *C.crpc_error {
			return C.crpc_session_options_set_service_name(native, name)
		})
		if err != nil {
			return err
		}
	} else if options.IsUnnamed {
		C.crpc_session_options_set_unnamed(native)
	}
	return client.withHandle(func(handle *C.crpc_client) error { return open(handle, native) })
}

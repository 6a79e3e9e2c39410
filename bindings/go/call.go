package crpc

// #include <crpc/crpc_c.h>
//
// // getBytePointer explains these wrappers.
// static crpc_error* set_metadata(crpc_call_options* options, const char* key, const char* value, size_t size) {
//   return crpc_call_options_set_metadata(options, key, value, size);
// }
// static crpc_submission submit_call(crpc_session* session, uint64_t method, const char* request, size_t size,
//                                    int64_t timeout_ns, const crpc_call_options* options, bool resolves,
//                                    crpc_completion_queue* queue, uint64_t tag) {
//   return crpc_session_submit(session, method, request, size, timeout_ns, options, resolves, queue, tag);
// }
import "C"

import (
	"context"
	"time"
)

// A Method is a method's number, or the result of NamedMethod.
type Method uint64

// NamedMethod returns the id of a method with a full name such as "bank.Shard/Debit". Compute it once. It
// panics if name contains a NUL character.
func NamedMethod(name string) Method {
	var method Method
	err := withCString(name, func(text *C.char) *C.crpc_error {
		method = Method(C.crpc_derive_method_id(text))
		return nil
	})
	if err != nil {
		panic(err)
	}
	return method
}

// Priority orders the large messages of a connection. A call of PriorityHigh also does not wait for batching.
type Priority int32

// The priorities.
const (
	PriorityLow    Priority = C.CRPC_PRIORITY_LOW
	PriorityNormal Priority = C.CRPC_PRIORITY_NORMAL
	PriorityHigh   Priority = C.CRPC_PRIORITY_HIGH
)

// Timing says where a call spent its time, as CallTiming does in C++.
type Timing struct {
	Queued, Paced, Network, ServerQueued, Handler, ResponseQueued, Backoff, Unattributed time.Duration
}

// A CallOption changes one call.
type CallOption func(*callSettings) error

type callSettings struct {
	native   *C.crpc_call_options
	resolves bool
	timing   *Timing
}

// WithMetadata adds an entry that the handler can read, such as a trace context.
func WithMetadata(key string, value []byte) CallOption {
	return func(settings *callSettings) error {
		return withCString(key, func(text *C.char) *C.crpc_error {
			return C.set_metadata(settings.native, text, getBytePointer(value), C.size_t(len(value)))
		})
	}
}

// WithPriority replaces PriorityNormal.
func WithPriority(priority Priority) CallOption {
	return func(settings *callSettings) error {
		return takeError(C.crpc_call_options_set_priority(settings.native, C.crpc_priority(priority)))
	}
}

// TrackResolution enables CallError.Resolve. Use it for calls that are not idempotent.
func TrackResolution() CallOption {
	return func(settings *callSettings) error {
		settings.resolves = true
		return nil
	}
}

// WaitForReady makes the call wait for a server that is down, instead of failing at once with StatusUnavailable.
func WaitForReady() CallOption {
	return func(settings *callSettings) error {
		C.crpc_call_options_set_wait_for_ready(settings.native, true)
		return nil
	}
}

// RecordTiming makes the call fill timing before it returns.
func RecordTiming(timing *Timing) CallOption {
	return func(settings *callSettings) error {
		C.crpc_call_options_set_record_timing(settings.native, true)
		settings.timing = timing
		return nil
	}
}

// Call sends request and returns the response. Any error is a *CallError.
//
// The call ends at the deadline of ctx, or without one after 1 s. Cancelling ctx cancels it.
func (session *Session) Call(ctx context.Context, method Method, request []byte, options ...CallOption) ([]byte, error) {
	intercept := session.dispatcher.interceptor
	if intercept == nil {
		return session.callWithOptions(ctx, method, request, options)
	}
	// With this copy, the caller's slice stays on its stack.
	ownOptions := append([]CallOption(nil), options...)
	return intercept(ctx, method, func(ctx context.Context, addedOptions ...CallOption) ([]byte, error) {
		return session.callWithOptions(ctx, method, request, append(ownOptions, addedOptions...))
	})
}

func (session *Session) callWithOptions(ctx context.Context, method Method, request []byte, options []CallOption) ([]byte, error) {
	if len(options) == 0 {
		return session.submitAndWait(ctx, method, request, callSettings{})
	}
	var native *C.crpc_call_options
	if err := takeError(C.crpc_call_options_create(&native)); err != nil {
		return nil, makeRefusal(StatusResourceExhausted, err)
	}
	defer C.crpc_call_options_destroy(native)
	settings := callSettings{native: native}
	for _, applyOption := range options {
		if err := applyOption(&settings); err != nil {
			return nil, makeRefusal(StatusInvalidMessage, err)
		}
	}
	return session.submitAndWait(ctx, method, request, settings)
}

func (session *Session) submitAndWait(ctx context.Context, method Method, request []byte, settings callSettings) ([]byte, error) {
	if ctx.Err() == context.Canceled {
		return nil, makeRefusal(StatusCancelled, context.Canceled)
	}
	var timeout time.Duration
	if deadline, hasDeadline := ctx.Deadline(); hasDeadline {
		if timeout = time.Until(deadline); timeout <= 0 {
			return nil, makeRefusal(StatusTimeout, context.DeadlineExceeded)
		}
	}
	call := session.dispatcher.acquireCall(settings.resolves, settings.timing)
	if call == nil {
		return nil, makeRefusal(StatusClosed, ErrClientClosed)
	}
	defer session.dispatcher.releaseCall(call)
	defer session.keepAlive()

	if !session.group.lockIfOpen() {
		return nil, makeRefusal(StatusClosed, errSessionClosed)
	}
	submission := C.submit_call(session.handle, C.uint64_t(method), getBytePointer(request),
		C.size_t(len(request)), C.int64_t(timeout), settings.native, C.bool(settings.resolves),
		session.dispatcher.queue, C.uint64_t(call.tag))
	session.group.mutex.RUnlock()
	if err := takeError(submission.error); err != nil {
		return nil, makeRefusal(StatusResourceExhausted, err)
	}
	if done := ctx.Done(); done != nil {
		select {
		case outcome := <-call.done:
			return outcome.getResult()
		case <-done:
		}
		// Only the completion tells the execution. If cancelling fails, that arrives by the deadline.
		if ctx.Err() == context.Canceled && session.group.lockIfOpen() {
			C.crpc_error_destroy(C.crpc_session_cancel(session.handle, submission.call_id))
			session.group.mutex.RUnlock()
		}
	}
	return (<-call.done).getResult()
}

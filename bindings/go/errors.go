package crpc

// #include <crpc/crpc_c.h>
import "C"

import (
	"context"
	"errors"
	"fmt"
)

// Status says how a call completed. A later library may return further values.
type Status int32

// The statuses of docs/troubleshooting.md.
const (
	StatusOK                   Status = C.CRPC_STATUS_OK
	StatusTimeout              Status = C.CRPC_STATUS_TIMEOUT
	StatusCancelled            Status = C.CRPC_STATUS_CANCELLED
	StatusQueueFull            Status = C.CRPC_STATUS_QUEUE_FULL
	StatusServerOverloaded     Status = C.CRPC_STATUS_SERVER_OVERLOADED
	StatusServerDraining       Status = C.CRPC_STATUS_SERVER_DRAINING
	StatusUnavailable          Status = C.CRPC_STATUS_UNAVAILABLE
	StatusUnknownMethod        Status = C.CRPC_STATUS_UNKNOWN_METHOD
	StatusRequestTooLarge      Status = C.CRPC_STATUS_REQUEST_TOO_LARGE
	StatusResponseTooLarge     Status = C.CRPC_STATUS_RESPONSE_TOO_LARGE
	StatusHandlerError         Status = C.CRPC_STATUS_HANDLER_ERROR
	StatusSessionReset         Status = C.CRPC_STATUS_SESSION_RESET
	StatusServerRestarted      Status = C.CRPC_STATUS_SERVER_RESTARTED
	StatusClosed               Status = C.CRPC_STATUS_CLOSED
	StatusAuthenticationFailed Status = C.CRPC_STATUS_AUTHENTICATION_FAILED
	StatusIncompatiblePeer     Status = C.CRPC_STATUS_INCOMPATIBLE_PEER
	StatusWouldDeadlock        Status = C.CRPC_STATUS_WOULD_DEADLOCK
	StatusInvalidMessage       Status = C.CRPC_STATUS_INVALID_MESSAGE
	StatusOutcomeUnknown       Status = C.CRPC_STATUS_OUTCOME_UNKNOWN
	StatusResourceExhausted    Status = C.CRPC_STATUS_RESOURCE_EXHAUSTED
	StatusPermissionDenied     Status = C.CRPC_STATUS_PERMISSION_DENIED
	StatusHandlerAborted       Status = C.CRPC_STATUS_HANDLER_ABORTED
	StatusWrongService         Status = C.CRPC_STATUS_WRONG_SERVICE
	StatusRedirected           Status = C.CRPC_STATUS_REDIRECTED
)

func (status Status) String() string {
	return C.GoString(C.crpc_status_get_name(C.crpc_status(status)))
}

// Execution says whether the handler ran, independently of the Status.
type Execution int32

const (
	// Executed means that the handler ran, once.
	Executed Execution = C.CRPC_EXECUTION_EXECUTED
	// NotExecuted means that it did not run and never will, so the call is safe to issue again.
	NotExecuted Execution = C.CRPC_EXECUTION_NOT_EXECUTED
	// Unknown means that the call may have taken effect or may still do so, at most once.
	Unknown Execution = C.CRPC_EXECUTION_UNKNOWN
)

func (execution Execution) String() string {
	return C.GoString(C.crpc_execution_get_name(C.crpc_execution(execution)))
}

// A CallError is the error of every failed call. With errors.Is, a timeout matches
// context.DeadlineExceeded, and a cancellation context.Canceled.
type CallError struct {
	Status    Status
	Execution Execution
	// Code is the application's code with which the handler failed or refused the call, or 0.
	Code    uint32
	Message string

	resolution *resolution
}

// A resolution has its outcome once done is closed.
type resolution struct {
	done chan struct{}
	outcome
}

// GetExecution returns the Execution of a call that returned err: Executed for nil, and Unknown for an error
// that is not of a call.
func GetExecution(err error) Execution {
	var callError *CallError
	if err == nil {
		return Executed
	} else if errors.As(err, &callError) {
		return callError.Execution
	}
	return Unknown
}

func (callError *CallError) Error() string {
	return fmt.Sprintf("crpc: %v (%v): %s", callError.Status, callError.Execution, callError.Message)
}

// Is supports errors.Is.
func (callError *CallError) Is(target error) bool {
	return callError.Status == StatusTimeout && target == context.DeadlineExceeded ||
		callError.Status == StatusCancelled && target == context.Canceled
}

// Resolve waits for the final outcome of a call that had TrackResolution and ended as Unknown: its response,
// or an error that is Unknown only if the server can no longer tell. It returns callError itself for any other
// call, and if ctx ends first; it can then be called again.
func (callError *CallError) Resolve(ctx context.Context) ([]byte, error) {
	if callError.resolution == nil {
		return nil, callError
	}
	select {
	case <-callError.resolution.done:
		return callError.resolution.getResult()
	case <-ctx.Done():
		return nil, callError
	}
}

// makeRefusal returns the error of a call that was never submitted.
func makeRefusal(status Status, cause error) *CallError {
	return &CallError{Status: status, Execution: NotExecuted, Message: cause.Error()}
}

package crpc

// #include <fcntl.h>
// #include <crpc/crpc_c.h>
// static int duplicate_descriptor(int descriptor) { return fcntl(descriptor, F_DUPFD_CLOEXEC, 0); }
import "C"

import (
	"fmt"
	"os"
	"sync"
	"time"
	"unsafe"
)

// An outcome is a completion in Go's memory.
type outcome struct {
	response []byte
	err      *CallError
}

func (outcome outcome) getResult() ([]byte, error) {
	if outcome.err != nil {
		return nil, outcome.err
	}
	return outcome.response, nil
}

// A pendingCall is reused for one call after another. Its tag has its index in the low half, and the number of
// its earlier calls in the high half.
type pendingCall struct {
	tag      uint64
	resolves bool
	timing   *Timing
	done     chan outcome
}

// A dispatcher passes the completions of a client to the goroutines that wait for them. One goroutine takes
// them in batches, and waits in Go's network poller, so no waiting goroutine holds a thread.
type dispatcher struct {
	// That of ClientOptions, for the sessions. It never changes once the client has any.
	interceptor Interceptor

	queue      *C.crpc_completion_queue
	signal     *os.File
	hasStopped chan struct{}
	// By tag. Only the dispatching goroutine uses it.
	resolutions map[uint64]*resolution

	mutex     sync.Mutex
	calls     []*pendingCall
	freeCalls []*pendingCall
	// Not nil once stop has begun. It is closed when the last call is released.
	isIdle chan struct{}
}

func startDispatcher() (*dispatcher, error) {
	var queue *C.crpc_completion_queue
	if err := takeError(C.crpc_completion_queue_create(&queue)); err != nil {
		return nil, err
	}
	descriptor, err := C.duplicate_descriptor(C.crpc_completion_queue_get_descriptor(queue))
	if descriptor < 0 {
		C.crpc_completion_queue_destroy(queue)
		return nil, fmt.Errorf("crpc: cannot duplicate the descriptor of the completion queue: %w", err)
	}
	dispatcher := &dispatcher{queue: queue, signal: os.NewFile(uintptr(descriptor), "crpc completions"),
		hasStopped: make(chan struct{}), resolutions: map[uint64]*resolution{}}
	go dispatcher.dispatchCompletions()
	return dispatcher, nil
}

// stop requires that the C client is destroyed, so that every call completes at once.
func (dispatcher *dispatcher) stop() {
	dispatcher.mutex.Lock()
	dispatcher.isIdle = make(chan struct{})
	dispatcher.signalIfIdle()
	dispatcher.mutex.Unlock()
	<-dispatcher.isIdle
	dispatcher.signal.Close()
	<-dispatcher.hasStopped
	C.crpc_completion_queue_destroy(dispatcher.queue)
}

// acquireCall returns nil once stop has begun.
func (dispatcher *dispatcher) acquireCall(resolves bool, timing *Timing) *pendingCall {
	dispatcher.mutex.Lock()
	defer dispatcher.mutex.Unlock()
	if dispatcher.isIdle != nil {
		return nil
	}
	var call *pendingCall
	if last := len(dispatcher.freeCalls) - 1; last >= 0 {
		call, dispatcher.freeCalls = dispatcher.freeCalls[last], dispatcher.freeCalls[:last]
	} else {
		call = &pendingCall{tag: uint64(len(dispatcher.calls)), done: make(chan outcome, 1)}
		dispatcher.calls = append(dispatcher.calls, call)
	}
	call.tag += 1 << 32
	call.resolves, call.timing = resolves, timing
	return call
}

func (dispatcher *dispatcher) releaseCall(call *pendingCall) {
	dispatcher.mutex.Lock()
	defer dispatcher.mutex.Unlock()
	dispatcher.freeCalls = append(dispatcher.freeCalls, call)
	dispatcher.signalIfIdle()
}

func (dispatcher *dispatcher) signalIfIdle() {
	if dispatcher.isIdle != nil && len(dispatcher.freeCalls) == len(dispatcher.calls) {
		close(dispatcher.isIdle)
	}
}

func (dispatcher *dispatcher) dispatchCompletions() {
	defer close(dispatcher.hasStopped)
	var counter [8]byte
	var first *C.crpc_completion
	for isOpen := true; isOpen; {
		_, err := dispatcher.signal.Read(counter[:])
		isOpen = err == nil
		for {
			count := C.crpc_completion_queue_take(dispatcher.queue, &first)
			if count == 0 {
				break
			}
			dispatcher.dispatchBatch(unsafe.Slice(first, count))
		}
	}
}

func (dispatcher *dispatcher) dispatchBatch(completions []C.crpc_completion) {
	dispatcher.mutex.Lock()
	calls := dispatcher.calls
	dispatcher.mutex.Unlock()
	for index := range completions {
		completion := &completions[index]
		tag, outcome := uint64(completion.tag), copyOutcome(completion)
		if completion.is_resolution {
			resolution := dispatcher.resolutions[tag]
			delete(dispatcher.resolutions, tag)
			resolution.outcome = outcome
			close(resolution.done)
			continue
		}
		call := calls[uint32(tag)]
		if call.resolves && Execution(completion.execution) == Unknown {
			outcome.err.resolution = &resolution{done: make(chan struct{})}
			dispatcher.resolutions[tag] = outcome.err.resolution
		}
		if call.timing != nil {
			*call.timing = copyTiming(completion.result)
		}
		call.done <- outcome
	}
}

func copyOutcome(completion *C.crpc_completion) outcome {
	if Status(completion.status) == StatusOK {
		return outcome{response: C.GoBytes(completion.response, C.int(completion.response_size))}
	}
	return outcome{err: &CallError{
		Status:    Status(completion.status),
		Execution: Execution(completion.execution),
		Code:      uint32(C.crpc_result_get_error_code(completion.result)),
		Message:   C.GoString(C.crpc_result_get_error_message(completion.result)),
	}}
}

func copyTiming(result *C.crpc_result) Timing {
	if result == nil {
		return Timing{}
	}
	getTime := func(stage C.crpc_stage) time.Duration {
		return time.Duration(C.crpc_result_get_stage_ns(result, stage))
	}
	return Timing{
		Queued:         getTime(C.CRPC_STAGE_QUEUED),
		Paced:          getTime(C.CRPC_STAGE_PACED),
		Network:        getTime(C.CRPC_STAGE_NETWORK),
		ServerQueued:   getTime(C.CRPC_STAGE_SERVER_QUEUED),
		Handler:        getTime(C.CRPC_STAGE_HANDLER),
		ResponseQueued: getTime(C.CRPC_STAGE_RESPONSE_QUEUED),
		Backoff:        getTime(C.CRPC_STAGE_BACKOFF),
		Unattributed:   getTime(C.CRPC_STAGE_UNATTRIBUTED),
	}
}

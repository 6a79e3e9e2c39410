package consumer

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"os/exec"
	"runtime"
	"runtime/pprof"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"consumer/bank"
	"crpc"
)

func expectCallError(t *testing.T, err error, status crpc.Status, execution crpc.Execution) *crpc.CallError {
	t.Helper()
	var callError *crpc.CallError
	if !errors.As(err, &callError) || callError.Status != status || crpc.GetExecution(err) != execution {
		t.Fatalf("got %v, expected %v and %v", err, status, execution)
	}
	return callError
}

func runConcurrently(count int, function func(index int)) *sync.WaitGroup {
	var group sync.WaitGroup
	group.Add(count)
	for index := 0; index < count; index++ {
		go func(index int) {
			defer group.Done()
			function(index)
		}(index)
	}
	return &group
}

func TestEachCallGetsItsOwnResponse(t *testing.T) {
	session, ctx := openTestSession(t, createClient(t)), makeContext(t, testTimeout)
	runConcurrently(64, func(index int) {
		for round, size := range []int{0, 1, 100, 5, 2048, 2049, 300_000, 7} {
			request := bytes.Repeat([]byte{byte(index), byte(round)}, size)[:size]
			if response, err := session.Call(ctx, echo, request); err != nil || !bytes.Equal(response, request) {
				t.Errorf("a request of %d bytes got %d other bytes and the error %v", size, len(response), err)
			}
			if index == 0 {
				runtime.GC()
			}
		}
	}).Wait()
}

func TestHandlerErrorHasItsCodeAndExecution(t *testing.T) {
	_, err := openTestSession(t, createClient(t)).Call(makeContext(t, testTimeout), fail, []byte("no funds"))
	callError := expectCallError(t, err, crpc.StatusHandlerError, crpc.Executed)
	expectEqual(t, callError.Code, 8)
	expectEqual(t, err.Error(), "crpc: handler_error (executed): no funds")
}

func TestContextSetsTheDeadline(t *testing.T) {
	session := openTestSession(t, createClient(t))
	milliseconds, err := strconv.Atoi(callForText(t, session, getRemainingTime))
	check(t, err)
	if remaining := time.Duration(milliseconds) * time.Millisecond; remaining > testTimeout || remaining < 2*time.Second {
		t.Errorf("the handler had %v of %v", remaining, testTimeout)
	}
	_, err = session.Call(makeContext(t, 20*time.Millisecond), hold, nil)
	expectEqual(t, errors.Is(err, context.DeadlineExceeded), true)
	_, err = session.Call(makeContext(t, -1), echo, nil)
	expectCallError(t, err, crpc.StatusTimeout, crpc.NotExecuted)
}

func TestCancelledCallIsResolved(t *testing.T) {
	session := openTestSession(t, createClient(t))
	ctx, cancel := context.WithCancel(makeContext(t, testTimeout))
	var err error
	call := runConcurrently(1, func(int) { _, err = session.Call(ctx, hold, []byte("debit"), crpc.TrackResolution()) })
	waitUntil(t, func() bool { return callForText(t, session, countHeld) == "1 0" })
	cancel()
	call.Wait()
	callError := expectCallError(t, err, crpc.StatusCancelled, crpc.Unknown)
	expectEqual(t, errors.Is(err, context.Canceled), true)
	_, err = callError.Resolve(ctx)
	expectEqual(t, crpc.GetExecution(err), crpc.Unknown)

	callForText(t, session, release)
	response, err := callError.Resolve(makeContext(t, testTimeout))
	check(t, err)
	expectEqual(t, string(response), "debit")
	_, err = session.Call(ctx, echo, nil)
	expectCallError(t, err, crpc.StatusCancelled, crpc.NotExecuted)
}

func TestWaitingGoroutinesHoldNoThreadAndEndWithTheClient(t *testing.T) {
	const callCount = 1000
	client := createClient(t)
	session, ctx := openTestSession(t, client), makeContext(t, testTimeout)
	initialThreadCount := pprof.Lookup("threadcreate").Count()
	errs := make([]error, callCount)
	calls := runConcurrently(callCount, func(index int) { _, errs[index] = session.Call(ctx, hold, nil, crpc.TrackResolution()) })
	waitUntil(t, func() bool { return callForText(t, session, countHeld) == fmt.Sprint(callCount, 0) })
	if count := pprof.Lookup("threadcreate").Count() - initialThreadCount; count > callCount/4 {
		t.Errorf("%d waiting calls created %d threads", callCount, count)
	}
	client.Close()
	calls.Wait()
	for _, err := range errs {
		_, err = expectCallError(t, err, crpc.StatusClosed, crpc.Unknown).Resolve(ctx)
		expectCallError(t, err, crpc.StatusClosed, crpc.Unknown)
	}
	check(t, ctx.Err())
	_, err := session.Call(ctx, echo, nil)
	expectCallError(t, err, crpc.StatusClosed, crpc.NotExecuted)
	_, err = client.FormatMetrics()
	expectEqual(t, errors.Is(err, crpc.ErrClientClosed), true)
}

func TestRetryingSessionRepeatsARefusal(t *testing.T) {
	client := createClient(t)
	session, err := openTestSession(t, client).WithRetries(nil)
	check(t, err)
	var timing crpc.Timing
	expectEqual(t, callForText(t, session, refuseTwice, crpc.RecordTiming(&timing)), "3")
	expectEqual(t, timing.Backoff >= time.Millisecond, true)
	count, err := client.GetStatistic("calls_transmitted")
	check(t, err)
	expectEqual(t, count, 3)
	metrics, err := client.FormatMetrics()
	check(t, err)
	expectEqual(t, strings.Contains(metrics, "crpc_calls_transmitted_total 3\n"), true)
}

func TestMetadataReachesTheHandler(t *testing.T) {
	session := openTestSession(t, createClient(t))
	expectEqual(t, callForText(t, session, listMetadata, crpc.WithMetadata("trace", []byte("7")), crpc.WithPriority(crpc.PriorityHigh)), "trace=7;")
	_, err := session.Call(context.Background(), echo, nil, crpc.WithMetadata("", nil))
	expectCallError(t, err, crpc.StatusInvalidMessage, crpc.NotExecuted)
}

func TestVersionIsThatOfTheInstalledPackage(t *testing.T) {
	expected, err := exec.Command("pkg-config", "--modversion", "crpc-c").Output()
	if err != nil || crpc.GetVersion()+"\n" != string(expected) {
		t.Fatalf("GetVersion returned %q, but pkg-config %q with error %v", crpc.GetVersion(), expected, err)
	}
}

func TestInterceptorWrapsEachCallOnce(t *testing.T) {
	var errorsSeen []error
	intercept := func(ctx context.Context, method crpc.Method, invoke crpc.Invoker) ([]byte, error) {
		response, err := invoke(ctx, crpc.WithMetadata("trace", []byte("7")))
		errorsSeen = append(errorsSeen, err)
		return response, err
	}
	credentials, err := crpc.LoadKeyFile(writeKeyFile(t))
	check(t, err)
	client, err := crpc.NewClient(credentials, crpc.ClientOptions{FailureTimeout: testTimeout, Interceptor: intercept})
	check(t, err)
	defer client.Close()
	session, err := openTestSession(t, client).WithRetries(nil)
	check(t, err)
	errorsSeen = nil
	expectEqual(t, callForText(t, session, listMetadata, crpc.WithMetadata("tenant", []byte("a"))), "tenant=a;trace=7;")
	_, err = bank.NewShardStub(session).Missing(makeContext(t, testTimeout), &bank.Debit{})
	expectEqual(t, len(errorsSeen), 2)
	expectEqual(t, errorsSeen[1] == err && err != nil, true)
}

func TestSlowCallsAreListed(t *testing.T) {
	client := createClient(t)
	_, err := openTestSession(t, client).Call(makeContext(t, 200*time.Millisecond), hold, nil)
	if err == nil {
		t.Fatal("a held call succeeded")
	}
	waitUntil(t, func() bool {
		table, err := client.FormatSlowCalls()
		check(t, err)
		return strings.Contains(table, " timeout ") || strings.Contains(table, " cancelled ")
	})
}

func TestStubCallsByName(t *testing.T) {
	stub, ctx := bank.NewShardStub(openTestSession(t, createClient(t))), makeContext(t, testTimeout)
	response, err := stub.Echo(ctx, &bank.Debit{Account: 7, Memo: "rent"})
	check(t, err)
	expectEqual(t, response.Memo, "rent")
	_, err = stub.Missing(ctx, &bank.Debit{})
	expectCallError(t, err, crpc.StatusUnknownMethod, crpc.NotExecuted)
	_, err = stub.Echo(ctx, &bank.Debit{Memo: "\xff"})
	expectCallError(t, err, crpc.StatusInvalidMessage, crpc.NotExecuted)
}

func TestInvalidArgumentsAreNamed(t *testing.T) {
	expectError := func(err error, text string) {
		t.Helper()
		if err == nil || !strings.Contains(err.Error(), text) {
			t.Errorf("got %v, expected an error with %q", err, text)
		}
	}
	_, err := crpc.ParseKeys("\n12\n")
	expectError(err, "line 2")
	_, err = crpc.LoadKeyFile("cluster.key\x00")
	expectError(err, "NUL")
	_, err = crpc.NewClient(crpc.Credentials{}, crpc.ClientOptions{})
	expectError(err, "credentials")
	client := createClient(t)
	_, err = client.OpenSession("127.0.0.1:1", crpc.SessionOptions{})
	expectError(err, "ServiceName")
	_, err = client.GetStatistic("calls")
	expectError(err, "'calls'")
}

package consumer

import (
	"bufio"
	"os"
	"strings"
	"testing"

	"crpc"
)

func startTestServer(t *testing.T, address string) (*os.Process, string) {
	process, output := startProcess(t, "bindings_test_server", address, writeKeyFile(t), "")
	line, err := bufio.NewReader(output).ReadString('\n')
	check(t, err)
	return process, strings.TrimSpace(line)
}

func openNamedSession(t *testing.T, client *crpc.Client, address string) *crpc.Session {
	session, err := client.OpenSession(address, crpc.SessionOptions{ServiceName: "test/1"})
	check(t, err)
	return session
}

func TestBalancedSessionCallsEveryAddress(t *testing.T) {
	client := createClient(t)
	_, firstAddress := startTestServer(t, "127.0.0.1:0")
	_, secondAddress := startTestServer(t, "127.0.0.1:0")
	name, err := crpc.NewMutableServerName(firstAddress, secondAddress)
	check(t, err)
	session, err := client.OpenSessionToName(name, crpc.SessionOptions{ServiceName: "test/1", IsBalanced: true})
	check(t, err)
	ctx := makeContext(t, testTimeout)
	for _, address := range []string{firstAddress, secondAddress} {
		directSession := openNamedSession(t, client, address)
		waitUntil(t, func() bool {
			go session.Call(ctx, hold, nil)
			return callForText(t, directSession, countHeld) != "0 0"
		})
	}
}

func TestIdempotentMethodIsRepeatedAfterARestart(t *testing.T) {
	client := createClient(t)
	process, address := startTestServer(t, "127.0.0.1:0")
	session, err := openNamedSession(t, client, address).WithRetries(nil, echo, hold, countHeld)
	check(t, err)
	ctx, results := makeContext(t, testTimeout), make(chan error)
	go func() {
		_, err := session.Call(ctx, hold, nil)
		results <- err
	}()
	isHeld := func() bool { return callForText(t, session, countHeld) == "1 0" }
	waitUntil(t, isHeld)
	check(t, process.Kill())
	_, err = process.Wait()
	check(t, err)
	startTestServer(t, address)
	waitUntil(t, isHeld)
	callForText(t, session, release)
	check(t, <-results)
}

func TestUnresolvedNameIsADownServer(t *testing.T) {
	credentials, err := crpc.ParseKeys(keyText)
	check(t, err)
	client, err := crpc.NewClient(credentials, crpc.ClientOptions{})
	check(t, err)
	defer client.Close()
	// A label of over 63 bytes fails before any DNS query.
	session := openNamedSession(t, client, strings.Repeat("a", 70)+":7400")
	_, err = session.Call(makeContext(t, testTimeout), echo, nil)
	expectCallError(t, err, crpc.StatusUnavailable, crpc.NotExecuted)
	expectEqual(t, strings.Contains(err.Error(), "cannot resolve the host"), true)
}

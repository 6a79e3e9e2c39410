package consumer

import (
	"bufio"
	"context"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"crpc"
)

// The methods of test_service.h.
const (
	echo             crpc.Method = 1
	hold             crpc.Method = 3
	release          crpc.Method = 4
	countHeld        crpc.Method = 5
	fail             crpc.Method = 6
	getRemainingTime crpc.Method = 9
	refuseTwice      crpc.Method = 10
	listMetadata     crpc.Method = 11
)

// Only a defect reaches this timeout, also on a loaded machine.
const testTimeout = time.Minute

var keyText = "# The test key.\r\n" + strings.Repeat("5a", 32) + " tester\r\n"

func check(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func expectEqual[Value comparable](t *testing.T, actual, expected Value) {
	t.Helper()
	if actual != expected {
		t.Errorf("got %v, expected %v", actual, expected)
	}
}

func makeContext(t *testing.T, timeout time.Duration) context.Context {
	ctx, cancel := context.WithTimeout(context.Background(), timeout)
	t.Cleanup(cancel)
	return ctx
}

func waitUntil(t *testing.T, condition func() bool) {
	t.Helper()
	for deadline := time.Now().Add(testTimeout); !condition(); time.Sleep(time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatalf("the condition did not hold within %v", testTimeout)
		}
	}
}

func writeKeyFile(t *testing.T) string {
	path := filepath.Join(t.TempDir(), "cluster.key")
	check(t, os.WriteFile(path, []byte(keyText), 0o600))
	return path
}

func makeCommand(program string, arguments ...string) *exec.Cmd {
	command := exec.Command(filepath.Join(os.Getenv("CRPC_BINARY_DIRECTORY"), program), arguments...)
	command.Stderr = os.Stderr
	return command
}

// The process runs until the end of the test, or until its standard input closes with this process.
func startProcess(t *testing.T, program string, arguments ...string) (*os.Process, io.Reader) {
	command := makeCommand(program, arguments...)
	input, err := command.StdinPipe()
	check(t, err)
	output, err := command.StdoutPipe()
	check(t, err)
	check(t, command.Start())
	t.Cleanup(func() {
		input.Close()
		command.Process.Kill()
		command.Wait()
	})
	return command.Process, output
}

func createClient(t *testing.T) *crpc.Client {
	credentials, err := crpc.ParseKeys(keyText)
	check(t, err)
	client, err := crpc.NewClient(credentials, crpc.ClientOptions{Faults: "loss=0.01"})
	check(t, err)
	t.Cleanup(client.Close)
	return client
}

func openTestSession(t *testing.T, client *crpc.Client) *crpc.Session {
	_, output := startProcess(t, "bindings_test_server", "127.0.0.1:0", writeKeyFile(t), "loss=0.01")
	address, err := bufio.NewReader(output).ReadString('\n')
	check(t, err)
	session, err := client.OpenSession(strings.TrimSpace(address), crpc.SessionOptions{ServiceName: "test/1", SlotCount: 1024})
	check(t, err)
	return session
}

func callForText(t *testing.T, session *crpc.Session, method crpc.Method, options ...crpc.CallOption) string {
	t.Helper()
	response, err := session.Call(makeContext(t, testTimeout), method, nil, options...)
	check(t, err)
	return string(response)
}

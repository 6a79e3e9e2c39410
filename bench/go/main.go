// Compares the Go package with grpc-go: goroutines that each make one echo call after another, to a server in
// another process. `tests/process/packaging/check-go bench -help` lists the flags.
package main

import (
	"bufio"
	"bytes"
	"context"
	"flag"
	"fmt"
	"io"
	"log"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"crpc"

	"google.golang.org/grpc"
)

var (
	goroutineCount = flag.Int("goroutines", 512, "concurrent callers")
	messageBytes   = flag.Int("bytes", 32, "size of a request and of its response")
	duration       = flag.Duration("duration", 3*time.Second, "length of a run")
	runCount       = flag.Int("runs", 3, "alternating runs of each system")
	serverCPUs     = flag.String("server-cpus", "0-1", "CPUs of the servers; give this process others with taskset")
	servesGRPC     = flag.Bool("serve-grpc", false, "be the gRPC server")
)

type callFunction func(ctx context.Context, request []byte) ([]byte, error)

// A byteCodec spares gRPC the encoding of messages, as in a raw crpc call.
type byteCodec struct{}

func (byteCodec) Marshal(message any) ([]byte, error) { return *message.(*[]byte), nil }
func (byteCodec) Name() string                        { return "bytes" }
func (byteCodec) String() string                      { return "bytes" }
func (byteCodec) Unmarshal(data []byte, message any) error {
	*message.(*[]byte) = data
	return nil
}

func requireValue[Value any](value Value, err error) Value {
	if err != nil {
		log.Fatal(err)
	}
	return value
}

func serveGRPC() {
	//lint:ignore SA1019 Debian's grpc-go has no ForceServerCodec.
	server := grpc.NewServer(grpc.CustomCodec(byteCodec{}))
	echo := func(_ any, _ context.Context, decode func(any) error, _ grpc.UnaryServerInterceptor) (any, error) {
		var message []byte
		return &message, decode(&message)
	}
	server.RegisterService(&grpc.ServiceDesc{ServiceName: "Bench", HandlerType: (*any)(nil),
		Methods: []grpc.MethodDesc{{MethodName: "Echo", Handler: echo}}}, struct{}{})
	listener := requireValue(net.Listen("tcp", "127.0.0.1:0"))
	fmt.Println(listener.Addr())
	go server.Serve(listener)
	io.Copy(io.Discard, os.Stdin)
}

// startServer returns the address that the server prints. It exits once the returned pipe is closed.
func startServer(arguments ...string) (string, io.Closer) {
	command := exec.Command("taskset", append([]string{"-c", *serverCPUs}, arguments...)...)
	input, output := requireValue(command.StdinPipe()), requireValue(command.StdoutPipe())
	requireValue(0, command.Start())
	return strings.TrimSpace(requireValue(bufio.NewReader(output).ReadString('\n'))), input
}

// measureRate verifies every response.
func measureRate(call callFunction) float64 {
	var callCount atomic.Int64
	var isStopped atomic.Bool
	var group sync.WaitGroup
	startTime := time.Now()
	for index := 0; index < *goroutineCount; index++ {
		group.Add(1)
		go func(request []byte) {
			defer group.Done()
			ctx, cancel := context.WithTimeout(context.Background(), *duration+time.Minute)
			defer cancel()
			count := int64(0)
			for ; !isStopped.Load(); count++ {
				request[0]++
				if !bytes.Equal(requireValue(call(ctx, request)), request) {
					log.Fatal("a response differs from its request")
				}
			}
			callCount.Add(count)
		}(bytes.Repeat([]byte{byte(index)}, *messageBytes))
	}
	time.Sleep(*duration)
	isStopped.Store(true)
	group.Wait()
	return float64(callCount.Load()) / time.Since(startTime).Seconds()
}

func main() {
	flag.Parse()
	if *servesGRPC {
		serveGRPC()
		return
	}
	keyFile := requireValue(os.CreateTemp("", "crpc-bench-key"))
	defer os.Remove(keyFile.Name())
	requireValue(keyFile.WriteString(strings.Repeat("5a", 32)))
	address, server := startServer(filepath.Join(os.Getenv("CRPC_BINARY_DIRECTORY"), "bindings_test_server"),
		"127.0.0.1:0", keyFile.Name(), "")
	defer server.Close()
	client := requireValue(crpc.NewClient(requireValue(crpc.LoadKeyFile(keyFile.Name())), crpc.ClientOptions{}))
	session := requireValue(client.OpenSession(address, crpc.SessionOptions{ServiceName: "test/1"}))

	address, server = startServer(requireValue(os.Executable()), "-serve-grpc")
	defer server.Close()
	connection := requireValue(grpc.Dial(address, grpc.WithInsecure(), grpc.WithDefaultCallOptions(grpc.ForceCodec(byteCodec{}))))

	for run := 0; run < *runCount; run++ {
		crpcRate := measureRate(func(ctx context.Context, request []byte) ([]byte, error) { return session.Call(ctx, 1, request) })
		grpcRate := measureRate(func(ctx context.Context, request []byte) (response []byte, err error) {
			err = connection.Invoke(ctx, "/Bench/Echo", &request, &response)
			return response, err
		})
		fmt.Printf("crpc %.0f calls/s, grpc-go %.0f calls/s, ratio %.1f\n", crpcRate, grpcRate, crpcRate/grpcRate)
	}
}

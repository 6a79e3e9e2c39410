// Package protobuf makes calls with Protocol Buffers messages. The stubs of protoc-gen-crpc-go use it.
package protobuf

import (
	"context"
	"errors"

	"crpc"

	"google.golang.org/protobuf/proto"
)

// Call is crpc.Session.Call with messages. It fills response unless it returns an error.
func Call(ctx context.Context, session *crpc.Session, method crpc.Method, request, response proto.Message,
	options ...crpc.CallOption) error {
	requestBytes, err := proto.Marshal(request)
	if err != nil {
		return &crpc.CallError{Status: crpc.StatusInvalidMessage, Execution: crpc.NotExecuted,
			Message: "cannot encode the request: " + err.Error()}
	}
	responseBytes, err := session.Call(ctx, method, requestBytes, options...)
	if err != nil {
		return err
	}
	return decodeResponse(responseBytes, response)
}

// Resolve is crpc.CallError.Resolve for the error err of Call or of a stub.
func Resolve(ctx context.Context, err error, response proto.Message) error {
	var callError *crpc.CallError
	if !errors.As(err, &callError) {
		return err
	}
	responseBytes, err := callError.Resolve(ctx)
	if err != nil {
		return err
	}
	return decodeResponse(responseBytes, response)
}

func decodeResponse(responseBytes []byte, response proto.Message) error {
	if err := proto.Unmarshal(responseBytes, response); err != nil {
		return &crpc.CallError{Status: crpc.StatusInvalidMessage, Execution: crpc.Executed,
			Message: "cannot decode the response: " + err.Error()}
	}
	return nil
}
